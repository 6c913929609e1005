# B288: Blocked clients were not served in order of arrival

- **Found by** outside testing of 65813d0e.
- **Showed:** with four pushes in quick succession, the fifth waiter got a job and the fourth did not.
- **Cause:** Several waiters of one queue tried at staggered times. A push landed between an earlier one's try and a later one's.
- **Fix:** S95. Nobody is woken while an earlier waiter is trying.
- **Tests:** `pushes_in_quick_succession_serve_waiters_in_order_of_arrival`, and those of `state::waiters`.
- **Cost:** A burst wakes its first 32 waiters one write at a time, where it took 5 rounds. For 6,000 it takes under 200 rounds, where it took 13.
- **Left:** Beyond 32 in a row, several are woken together, and their tries leave in order and in one batch. If that batch is split just where the elements run out, and a push lands there, a later one is served first. Waking all singly would make 6,000 waiters take 6,000 writes.
