# B631: a fleet that is overloaded and uneven is not levelled

**Fixed.** Found by [the run at full size](../where-the-time-goes.md#the-tail-is-a-few-nodes), before [planned heirs](../planned-heirs.md). No answer was wrong.

**How it showed.** A zone was lost at the peak. The 64 survivors then held from 69 to 694 partitions, and the fullest had a mean wait of 11 s. In 46 s, 22 partitions moved, and in the run before only one.

**Cause.** A saturated worker could be given nothing, and nearly all were saturated. Their rates showed only what they could serve, so the fullest did not even seem to have too much.

**Fix.** M31, and prices that belong to workers (M7). [The journal](../pace-of-moves.md) has the figures.

**Tests.** `a_fleet_in_which_all_are_saturated_is_levelled_by_what_is_asked_of_it`, and the evening `a_fleet_of_unequal_nodes_that_is_overloaded_becomes_level`.

**What is left.** In [the second run at full size](../second-run-at-full-size.md) partitions moved throughout, and [too often](B792-relief-never-rests.md). Unequal nodes at over nine tenths of their capacity still have a few that are seconds behind after 10 s.
