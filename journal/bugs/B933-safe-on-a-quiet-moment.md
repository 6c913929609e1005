# B933: "safe to stop" and "ready" went by a quiet moment

- **Status.** Fixed, in S225.
- **Found by** outside testing of the operator's tools, and of the suspected wrong answers.
- **Showed as** no write being served after an operator stopped a memory node on either verdict. In one case another node's disk hung while the cluster was idle. In the other the only compute node was paused for a second.
- **Cause.** Both verdicts only read, and a hung disk answers reads. `/ready` also took one second without beats for an empty fleet.
- **Fix.** Both need a write that each member has just synced. A worker that is still on the board counts as gone only if its address refuses a connection: a paused process's kernel accepts one.
- **Not chosen.** Waiting longer for beats only moves the edge. Passing only when all have left in good order would hold a whole site back after a loss of power.
- **Cost.** `status` takes up to 5 s beside a hung disk. If a crashed fleet's addresses are out of reach, a restarted memory node is unready until a compute node runs.
- **Tests.** `no_stop_is_called_safe_while_an_idle_disk_hangs_in_syncs`, and the paused node in `a_restarted_memory_node_is_ready_only_once…`.
