# B117: a flush that was given up deletes later writes

- **Found by** reading which writes the fix of [B75](../late-writes.md) sends again, and stalling one link between two compute nodes.
- **Shows as** 258 to 3,968 of 12,000 acknowledged `SET`s vanishing, in three runs of three. The link stalled for 0.3 to 0.5 s during a `FLUSHALL`. Its client timed out, hung up, flushed through the other node, and set its keys again.
  0.3.0 does it too. It did not show in eight rounds with no stall.
- **Promise.** A put is saved once acknowledged, and a flush "stops if its client hangs up" (`docs/commands.md`). The hang-up reached the flushing node 0.1 s or more before the link recovered.
- **Cause,** by the code. The owner returns the late `DEL`s. But a flush asks them as `Origin::Task`, and `reason_to_give_up` (`routing/stalls.rs`) looks for a hang-up only under `Origin::Client`. So they are sent again.
  `flush_all` checks its client only before it asks. A delete that is held for a takeover should go the same way, which was not tried.
- **Fix.** Before a flush's delete is sent again, the node looks whether its client has given up.
- **Test.** `serving::given_up::a_flush_whose_client_has_hung_up_does_not_send_its_deletes_again`, which fails without the fix. The script that showed the bug passed once with it.
