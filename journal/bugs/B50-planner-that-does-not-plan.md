# A planner that did not plan kept its post

- **Found by** fault testing of the fleet, and by reading the code. Joiners got no keys and leaves failed requests, with `status` ok. Draining the first three memory nodes was enough.
- **Cause.** The planning thread opened the pool when first elected, from the `--pool` of the process's start, and waited without end. Followers heard only its worker's beat, which went on.
- **Of the same kind.** A thread that is stuck. A planner that reaches one keeper and no majority of seats, and so moves nothing. In a split pool of one copy, a thread that waited for a second
  memory node before it would open the pool: the simulator found that one after the first fix, when planners resigned in turn and clients were never sent across the split.
- **Fix.** The thread opens the pool from its worker's present addresses and layout, and needs one disk, since it answers no client. It counts a round when it has heard the board, published, and
  reaches the seats that owners say they reach. After 2 s without one, timed by its own beats, the worker publishes a plan with no planner, and gives the others a start of 1 s. `status` is not ok until some node plans.
- **Options.** Followers could vote it out, but only by a new heartbeat in the plan, which every worker would have to read. Opening the pool at start would double each node's connections for one node's sake.
- **Cost.** If no node can plan, there is an election every 2 to 3 s. So too while a split leaves each side some seats and both a keeper.
- **Tests.** The simulator's `stuck-planner` and `split`, and `serving::fleet_health::a_planner_finds_the_pool_after_the_addresses_that_it_started_with_have_gone`.
