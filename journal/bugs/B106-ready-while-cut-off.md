# B106: a restarted memory node that cannot reach the others passes `/ready`

- **Found by** reading the fix of [B59](B59-ready-passes-too-early.md), and cutting a restarted node off with proxies.
- **Shows as** `/ready` passing after 1 s if connections are refused, or 24 s if they hang, with nothing in the log. With the next node stopped, no key is served. Four runs of four.
- **Promise.** [`/ready` passes only once the pool could do without any one memory node, or no compute node is running](../../docs/cli.md#memory).
- **Cause.** The node always opens the pool through its own disk. `await_service` then reads only its own board, where nobody can beat, and takes equal beats for a fleet that has stopped. Two failed looks count as equal too.
- **Also.** A member that restarts on an empty directory is ready at once, while the pool has one copy. It logs that.
- **Fix.** It believes that no compute node runs only if it reaches every keeper. A node on an empty directory is still ready at once.
- **Test.** The last step of `cli::readiness::a_restarted_memory_node_is_ready_only_once_the_pool_can_spare_another`, which fails without the fix. The script that showed the bug passed once with it.
