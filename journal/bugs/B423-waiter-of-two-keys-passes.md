# B423: A client that waits for two keys passes an earlier one (partly open)

- **Found by** outside testing of the fix for B288. 65813d0e has it too.
- **Cause:** It is woken for one key, and its try takes from the other, whose first waiter is trying too.
- **Fix:** S95. A woken client first lets earlier waiters finish their tries on its other keys, for up to 250 ms.
- **Test:** `a_waiter_that_is_woken_for_one_key_passes_nobody_on_another`.
- **Cost:** It can wait a round trip longer.
- **Rejected:** A try that names only the keys that it was woken for. It could take from its second list while its first has elements, which is a wrong answer.
- **Left:** It still takes an element that is pushed while its try is on the way, as a new command may. `waiter_of_two_keys_passes` is expected to fail. The owner would have to know which keys have earlier waiters.
