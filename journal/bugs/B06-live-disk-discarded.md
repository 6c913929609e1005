# B6: `repair --lost N --address` threw away a disk in service

**Found by** running the operator's tools on real processes, and typing the wrong number.

**How it showed.** Half the keys stopped, or all of them after a command that had exited 1.

**Cause.** With `--address` nothing asked whether the node was in service. A partner that was only down counted as no loss, and the replacement was
published before its witnesses were counted.

**Fix.** The command refuses a node in service, and names `add-memory` and `--drain`. A disk is given up only if every partition can do without it: where
another seat or copy is down or in doubt, all data is read without it first. The change is [decided](../order-of-changes.md) before it is published.
`accept-loss` refuses while a disk that was given up still answers, and says how to take it back.

**Cost.** Replacing a healthy node takes two commands. In a doubtful pool, a declaration waits for one `check`.

**Elsewhere.** A replacement that had been rolled back to a blank disk was taken for formatted; it is now replaced afresh.

**Tests.** `changes::no_disk_is_given_up_while_it_is_in_service_or_its_partner_is_down` and `changes::of_two_nodes_that_are_down_in_a_larger_pool_neither_is_given_up`.

**Wrong guess.** Refusing whenever a partition uses a second node that is down. Two dead nodes that share no seat or segment could then never be declared lost.
