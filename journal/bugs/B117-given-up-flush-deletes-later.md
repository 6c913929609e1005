# B117: a flush that was given up deletes later writes

- **Status.** Open.
- **Found by** reading which writes the fix of [B75](../late-writes.md) sends again, and stalling one link between two compute nodes.
- **Shows as** 258 to 3,968 of 12,000 acknowledged `SET`s vanishing, in three runs of three. The link stalled for 0.3 to 0.5 s during a `FLUSHALL`. Its client timed out, hung up, flushed through the other node, and set its keys again.
  0.3.0 does it too. It did not show in eight rounds with no stall.
- **Promise.** A put is saved once acknowledged, and a flush "stops if its client hangs up" (`docs/commands.md`). The hang-up reached the flushing node 0.1 s or more before the link recovered.
- **Cause,** by the code. The owner returns the late `DEL`s. But a flush asks them as `Origin::Task`, and `reason_to_give_up` (`routing/stalls.rs`) looks for a hang-up only under `Origin::Client`. So they are sent again.
  `flush_all` checks its client only before it asks. A delete that is held for a takeover should go the same way, which was not tried.
- **Suggested fix.** Let a flush's deletes name their connection, and refuse a held one whose client has gone.
- **Script.** `given_up_flush_deletes_later`.
