# B3: a woken node put old values back

- **Found by** a black-box test that froze an owner under a long redis-py pipeline.
- **Showed as** 191 of 2,000 acknowledged values going back.
- **Cause.** A woken node dropped a connection only if it saw the hang-up, which can be stuck behind the unread pipeline.
- **Fix.** After a pause nothing is forwarded until the seats have shown whether the node was replaced. If it has lost a partition, no waiting write runs, and each connection that had something waiting may write no more and is closed (`serving/waking.rs`). If not, it reads each long backlog to its end first, so as to see a hang-up behind it. A test of the fix found that missing: after a pause of 0.3 s, too short for an idle node to be replaced or even to notice it by its beats, old values came back. Pauses now have a tick of their own.
- **Cost.** Forwarding waits 10 ms or more after a pause, and 1 s if the pool is silent. Any takeover from a live node costs its busy clients a `TRYAGAIN` and their connections.
- **Elsewhere.** The same holds for held requests, callers in the listener's queue, orders not yet sent, and flushes. **Not covered:** on a node that nobody replaced, a backlog that stalls for 50 ms, or whose hang-up never comes. Those look the same as a client that is still waiting, [as in B75](B75-timed-out-set-lands-late.md), and to refuse them would fail every busy client at each short pause. A machine whose clocks stood still is [B137](B137-woken-machine-forwards.md). Bytes that reach an idle connection only after the node has woken are a [late write](../late-writes.md), and are refused as one.
- **Tests.** `serving::given_up::a_node_that_wakes_replaced_runs_no_waiting_write_though_it_sees_no_hang_up` and `a_node_that_nobody_replaced_finds_a_hang_up_behind_a_long_pipeline`.
- **A wrong guess** was to go by a revoked lease. An heir also revokes a healthy worker that a stale third seat names.

## Checked against Valkey

What is left is [B75's case](B75-timed-out-set-lands-late.md#the-argument-checked), with a pause in place of the slow link. A woken node [could tell](../assumptions.md#clients) which of two connections was last written to, but the old write may arrive after the new one,
and nothing shows that the same client is behind both. `paused_node_replays` pauses the only node for 0.5 s and withholds the hang-up. Valkey 9.1 put the old value back in 3 runs of 3, and not in the control.
