# B3: a woken node put old values back

- **Found by** a black-box test that froze an owner under a long redis-py pipeline.
- **Showed as** 191 of 2,000 acknowledged values going back.
- **Cause.** A woken node dropped a connection only if it saw the hang-up, which can be stuck behind the unread pipeline.
- **Fix.** After a pause nothing is forwarded until the seats have shown whether the node was replaced. If it has lost a partition, no waiting write runs, and each connection that had something waiting may write no more and is closed (`serving/waking.rs`). If not, it reads ahead, so as to see hang-ups.
- **Cost.** Forwarding waits 10 ms or more after a pause, and 1 s if the pool is silent. Any takeover from a live node costs its busy clients a `TRYAGAIN` and their connections.
- **Elsewhere.** The same holds for held requests, callers in the listener's queue, orders not yet sent, and flushes. **Not covered:** a machine whose clocks stood still forwards other nodes' keys until it finds its first loss, about a round trip later; and bytes that reach an idle connection only after the node has woken, which are a client's own late write.
- **Tests.** `serving::given_up::a_node_that_wakes_replaced_runs_no_waiting_write_though_it_sees_no_hang_up`.
- **A wrong guess** was to go by a revoked lease. An heir also revokes a healthy worker that a stale third seat names.
