# B364: after two moves, no compute node started while a memory node was down

**Found by** outside testing of the operator's tools. C26 brought it, and no release had it.

**How it showed.** Two nodes had been moved and later drained. `--pool` named the other three as `localhost`. With one of those down, compute nodes waited with "--pool is from before memory nodes 3, 4 moved".

**Cause.** Members that had left still counted as moved and unnamed. And one silent address was enough to call `--pool` outdated.

**Fix.** Members that are lost do not count. One silent address is put down to a member that `--pool` does not otherwise name, if that is down too.

**Cost.** A `--pool` that has just one of an original's copied addresses, and a node that both pools share, starts on the clone if that address and another member are both down.

**Test.** `earlier_moves_do_not_keep_a_worker_from_starting_while_a_member_that_it_spells_otherwise_is_down`.
