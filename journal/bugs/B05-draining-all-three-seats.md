# B5: draining all three seats lost the partition

**Found by** running the operator's tools on real processes, with three drains and no compute node, or one killed.

**How it showed.** Every key was `damaged`, and the advised `accept-loss` erased it, with all disks healthy.

**Cause.** Heirs, `check` and `accept-loss` looked for a root only where the directory wanted the seats.

**Fix.** They also read every member that is being drained. An heir that finds the root only there may take it, although it has watched no beats. A drain
is refused until the seats of an earlier one have moved.

**Cost.** Drains that start together are refused but for one. During a drain, a look at seats that fails is made twice.

**Elsewhere.** `survey` already read those members. Placement, seating and salvage use the wanted seats only as advice.

**Tests.** `changes::seats_are_found_on_three_nodes_that_are_all_being_drained` and `changes::a_drain_waits_until_the_seats_of_an_earlier_one_have_moved`.

**Wrong guess.** That finding the root was enough. By the code, the heir would then see a higher epoch than on the seats that it watched, and give up.
