# B119: a forwarded write that is delayed on its second crossing undoes a later one

- **Status.** Open.
- **Found by** reading `channel/silence.rs`, and stalling a link between two compute nodes at a chosen message.
- **Shows as** `SET k 2` is OK, `GET` gives 2, and later the older value, in five rounds of five. The link stalled for 0.5 s as the write crossed for the second time. Its client hung up after 0.2 s and went to the owner.
  With the stall at the first crossing it did not show in five.
- **Promise.** "The copy that a client gave up on must not land after its later writes" (`docs/clients.md`). The hang-up reached its node 0.3 s before the write landed, so the known issue does not cover it.
- **Cause,** by the code. For 3 s after a write was returned, `vet` lets the next one through, whatever silence came before it. An outage seldom begins between the two copies, but on a quiet channel a lost packet is as likely to be the second as the first.
  The pass also stays open for another write if the first is never sent again.
- **Suggested fix.** Let it through only within a few of the channel's usual round trips, and double that time at each return, so that a slow link is still crossed.
- **Script.** `second_copy_lands_late`.
