# B119: a forwarded write that is delayed on its second crossing undoes a later one

- **Status.** Fixed.
- **Found by** reading `channel/silence.rs`, and stalling a link between two compute nodes at a chosen message.
- **Shows as** `SET k 2` is OK, `GET` gives 2, and later the older value, in five rounds of five. The link stalled for 0.5 s as the write crossed for the second time. Its client hung up after 0.2 s and went to the owner.
  With the stall at the first crossing it did not show in five.
- **Promise.** "The copy that a client gave up on must not land after its later writes" (`docs/clients.md`). The hang-up reached its node 0.3 s before the write landed, so the known issue does not cover it.
- **Cause.** For 3 s after a write was returned, `vet` let the next one through, whatever silence came before it. On a quiet channel a lost packet is as likely to be the second copy as the first.
- **Fix.** That pass is gone: [no copy that follows a silence runs](../late-writes.md#between-nodes). It was there for slow links, which the sender's pulses now keep from being silent.
- **Elsewhere.** A write that had been read, and then waited 150 ms for room at the owner, was not counted as late. It is now. That case is from the code, and has no test of its own.
- **Cost.** See the decision. Three kinds of message were added to the peer protocol, whose version 3 no release has.
- **Tests.** `given_up::late::a_write_that_was_held_up_on_its_second_crossing_does_not_run_either`. `writes_cross_a_link_that_is_only_slow_once_each` guards what the pass was for, and passed before too.
