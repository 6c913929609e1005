# B28: on one host, a node that started while a memory node was down expired nothing

- **Found by** a random load through faults, with every node in a network namespace of its own.
- **Cause.** A member that had never answered, and was not on loopback, was taken for another machine. The worker waited for that machine's clock for good.
- **Fix.** The planner asks the memory nodes for their machines, and the plan remembers whether all were on one. A worker that hears only its own machine then goes by its clock.
- **A wrong first fix** guessed from addresses: if two members answered from this machine at different ones, all were containers here. A test with the third on a second machine, down, and a wrong
  clock on the first, lost 50 of 50 live keys. Only a record can tell the two pools apart.
- **Test.** `cli::containers::a_node_that_starts_while_a_memory_node_is_down_still_expires_keys`, which fails on 0.3.0. `a_pool_that_has_not_been_seen_whole_is_not_taken_for_one_machine` fails with the first fix.
