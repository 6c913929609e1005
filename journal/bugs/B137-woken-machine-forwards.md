# B137: a woken virtual machine forwards a write that its client gave up, and puts an old value back

- **Status.** Open. It shows on 0.3.0 too. [B3](B03-woken-node-replays.md) names the gap, but it had no script and is not among the known issues.
- **Found by** reading which guards against late writes go by the node's own clock, and then pausing a node so that none of its clocks counts the pause.
- **Shows as** an acknowledged `SET` being undone, in 12 rounds of 12. The client sent it to the paused node's any-key port, timed out after 2 s, closed the connection as the manual says, and wrote a newer value.
  The hang-up was in the socket 2 s before the node ran the write. With clocks that count the pause, it stayed in 6 of 6.
- **Promise.** Each key is linearizable whatever clocks do, and pausing is harmless. A node that wakes to find itself replaced refuses the writes that were waiting for it.
- **Cause.** `Pauses` and `late::holds` see no gap, so the hang-up is ignored. The owner does see the silence, and returns the write. But `is_fresh` in `routing/stalls.rs` goes by the forwarder's clock too,
  and sends it again although the client has hung up. All this takes less time than the node needs to find its losses. By the code, relays do the same.
- **Suggested fix.** Have the owner say how long the channel was silent when it returns a write. Treat a silence that the forwarder's clock did not count as a pause, and judge it before sending anything again.
- **Script.** `woken_machine_forwards`.
