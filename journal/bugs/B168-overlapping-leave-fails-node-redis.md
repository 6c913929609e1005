# B168: a leave beside other moves fails node-redis's commands

- **Status.** Open. 0.3.0 shows it too, in its one run.
- **Found by** running node-redis 6.4.0, with its defaults, in RESP3 on IPv4, through joins and leaves that overlap.
- **Shows as** `DisconnectsClientError` for five to eight commands and transactions at once. It needs luck: the script showed it in 1 run of 3, and similar runs in 2 of 8, on a busy machine.
  In the one whose logs were read, no node warned of a takeover. The program cannot tell whether such a write was applied.
- **Promise.** "Joins and leaves give these libraries no errors" (`docs/clients.md`), whose exceptions for this are only RESP2 and IPv6.
- **Cause.** By the code, and not traced. A redirect from another node makes the client fetch a map. If that omits a leaver whose `SMIGRATED` it has not yet acted on, it destroys that connection with its requests.
  `announce` (`node/leaving.rs`) sends the push only once the leaver is out of the map, and behind the replies that it owes.
- **Suggested fix.** Keep a leaver in the maps that node-redis gets until it has announced, or list this among the errors that are left.
- **Test.** `tests/known-bugs/run BINARY B168` (`overlapping_leave_fails_node_redis`).
- **On Valkey Cluster 9.1,** by `loads.on_valkey`, the script got `DisconnectsClientError` within two rounds, in 4 runs of 4, and its control passed. Tenure's one run beside those got it in the seventh. Neither was traced.
