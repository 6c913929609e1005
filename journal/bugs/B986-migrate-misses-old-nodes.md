# B986: `migrate` raised the level under running nodes of 0.4.0

- **Status.** Fixed.
- **Found by** outside testing of the operator's tools.
- **Showed as** every compute node exiting, with no way back, if `migrate` ran too early while syncs were slow or the nodes were paused.
- **Cause.** A node counted as running only if it beat within half a second.
- **Fix.** Every old node on the board counts, unless its address refuses connections or the planner has found it dead. Others then serve its keys, and if it wakes it exits.
- **Cost.** If a whole old fleet has crashed and its machines are out of reach, a new compute node must be started first. The refusal says so.
- **Tests.** `a_node_that_slept_through_a_raise_stops_and_harms_nothing`, which had asserted the old rule, and `a_pool_is_raised_after_a_crash_of_its_fleet…`.
