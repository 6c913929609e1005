# B162: a write that queues between two threads lands after its client gave up

- **Status.** Gone with its cause: [every thread is now a node](../threads.md#every-thread-is-a-node), so no write waits between threads. The fix below, and its test, went too.
- **Found by** reading the code behind [B139](B139-queued-write-lands-late.md), and then overloading one thread of a node with `--threads 2`. No fault is needed.
- **Showed as** an acknowledged `SET` being undone, in both of two time-outs whose write had to cross threads. 80 connections on one thread had pipelined `HGET`s of a large hash that the other owned.
- **Cause.** A thread gives its mailbox 4 ms a turn, and reads its own clients in between. With half a second of work in the mailbox, the client's retry and its next write came directly, and ran first.
  B139's guard covers only writes from other nodes.
- **Fix.** A thread tells the others of each hang-up at once (`channel/fence.rs`). A write that has been in a mailbox for 100 ms goes back if its client has hung up, and is then refused.
  An early half-close is exempt, as elsewhere.
- **Elsewhere.** A flush's deletes now go in their client's session, so that the same holds for them. And any write that came back after a long wait was sent again if its key was expected on this node,
  because only the time that it had been held was counted. Its whole age counts now.
- **Costs.** One reading of the clock for each batch between threads, and a lock for each write that is 100 ms late. A write that goes back stalls its lane once. Throughput was not measured.
- **Test.** `given_up::late::a_write_that_queues_between_threads_does_not_run_once_its_client_has_gone`. The flush has none.
- **Limits.** It needs the client's thread to have seen the hang-up, so [B75's](../late-writes.md#what-is-left) apply. By the code, so does a thread that stands still for a whole time-out while its siblings run.

| Not chosen, on paper | Why |
|---|---|
| B139's table of recent writes | It takes other keys for this one. Under overload, most writes between threads would go back, whether or not a client had gone. |
| Read no client while the mailbox is behind | Light clients would wait for heavy ones, and a write from another node would still pass. |

Steady loads did not show it. Python could not keep the mailbox full, and slow scripts wait in the store, which keeps the order.
