# B62: a refused `add-memory` left a hidden member

**Found by** running the operator's tools on real processes.

**How it showed.** A later `repair --lost` stalled, however many nodes were added.

**Cause.** The member was entered before its disk was looked at, and vacant seats waited for the first later member even if it never finished joining.

**Fix.** Only a blank disk is entered. Seats and the choice of keepers pass over a member that is joining, so those that 0.3.0 left do no harm, and
`repair --drain N` removes one.

**Cost.** None. `status` still does not list a member that is joining.

**Test.** `neither_a_refused_addition_nor_an_unfinished_one_keeps_seats_from_a_later_member` in the pool's tests.
