# B106: a restarted memory node that cannot reach the others passes `/ready`

- **Status.** Open.
- **Found by** reading the fix of [B59](B59-ready-passes-too-early.md), and cutting a restarted node off with proxies.
- **Shows as** `/ready` passing after 1 s if connections are refused, or 24 s if they hang, with nothing in the log. With the next node stopped, no key is served. Four runs of four.
- **Promise.** [`/ready` passes only once the pool could do without any one memory node, or no compute node is running](../../docs/cli.md#memory).
- **Cause.** The node always opens the pool through its own disk. `await_service` then reads only its own board, where nobody can beat, and takes equal beats for a fleet that has stopped. Two failed looks count as equal too.
- **Also.** A member that restarts on an empty directory is ready at once, while the pool has one copy. It logs that.
- **Suggested fix.** Take the fleet for stopped only if both looks were answered by another keeper. Log the wait.
- **Script.** `ready_while_cut_off`, also with `--silent`.
