# B137: a woken virtual machine forwards a write that its client gave up, and puts an old value back

- **Status.** Fixed. It shows on 0.3.0 too. [B3](B03-woken-node-replays.md) named the gap.
- **Found by** reading which guards against late writes go by the node's own clock, and then pausing a node so that none of its clocks counts the pause.
- **Shows as** an acknowledged `SET` being undone, in 12 rounds of 12. The client sent it to the paused node's any-key port, timed out after 2 s, closed the connection as the manual says, and wrote a newer value.
  The hang-up was in the socket 2 s before the node ran the write. With clocks that count the pause, it stayed in 6 of 6.
- **Promise.** Each key is linearizable whatever clocks do, and pausing is harmless. A node that wakes to find itself replaced refuses the writes that were waiting for it.
- **Cause.** `Pauses` and `late::holds` see no gap, so the hang-up is ignored. The owner does see the silence, and returns the write. But `is_fresh` in `routing/stalls.rs` goes by the forwarder's clock too,
  and sends it again although the client has hung up. All this takes less time than the node needs to find its losses. By the code, relays do the same.
- **Fix.** The store's clock notes when all the memory nodes' clocks have leapt ahead of its own by 100 ms, and the worker judges that as any other pause.
  Before it sends anything again, it has the time confirmed (`routing/again.rs`). A woken node's first write always follows a silence, so none passes before that. If no clock answers, no write of a client that has hung up is sent.
- **Not chosen.** The owner's word on the silence: a channel that is opened after the pause has none to report.
- **Cost.** One reading of the pool for the first forwarded write after 150 ms of quiet. If the clocks of all memory nodes are set forward at once, nodes take it for a pause.
- **Test.** `audit::clocks::a_woken_machine_forwards_no_write_whose_client_has_hung_up`.
