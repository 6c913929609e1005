# B509: `add-memory` recorded its caller's zone

**Found by** outside testing of the Kubernetes guide, which runs commands in a compute pod.

**How it showed.** Three nodes that were added in zones a, b and c were all recorded in a. `can_lose_a_zone` was true, and without zone b 56 keys of 300 could not be read.

**Cause.** Every flag has a variable of its name, so `TENURE_ZONE` set both `compute --zone` and `add-memory --zone`. With no zone at all, a node passed for a zone of its own, which is as wrong.

**Fix (C49).** That flag has no variable, and a pool of named zones refuses a node without it. A member that an earlier release added without one makes `can_lose_a_zone` false.

**A wrong guess.** I expected the directory to say whether zones have names. It keeps one hash, of a name or else of the first host, so once all founders had moved, a pool without names looked like one with them.
It would have been asked for a zone, and it already counted former hosts as zones. A move now sets a flag in the entry. Placement ignores that, since all releases must place seats alike.

**What is left.** A pool whose founders an earlier release moved, all of them, still looks named. `add-memory` asks for a zone there, and any name for the new host will do.
A recorded zone is the operator's word: nothing shows that a node was moved or replaced into another.

**Tests.** `a_node_joins_a_pool_of_named_zones_only_with_a_zone_that_was_given_for_it`, `hosts_that_a_pool_has_left_do_not_pass_for_zones` and `a_member_with_no_zone_is_noticed_only_beside_founders_that_have_one`.
