# B995: after `accept-loss` on a pool of one memory node, `status` sees no fleet

- **Status.** Open. No fix has been tried.
- **Found by** outside testing of the suspected wrong answers.
- **Shows as** "0 of 8 partitions served" and no compute node, while every key is served. A join or a restart of a compute node ends it.
- **Cause,** probably. `restamp_leases_and_board` wipes the only board, and the planner does not publish its plan again.
- **Script.** `status_misses_the_fleet_after_a_loss`.
