# B110: a stall of the pool made a node give up partitions that it had just taken

- **Status.** Fixed. It is in 0.3.0 too.
- **Found by** flood tests whose connections were closed, and traced while [checking them](../changed-tests.md).
- **Steps.** Freeze every memory node for 1.5 s as soon as a lone compute node serves.
- **Showed as** "lost the partition to another owner" for every partition, and closed connections. No wrong answer was seen.
- **Cause.** `review_held` let go of a partition whose seats were out of reach, unless the plan named this worker as its owner. Just after a start or a handover it names it only as the target.
- **Fix.** The target keeps it too, unless it has seen a rival in the seats. The script then lost none, in three runs.
- **Left as it was.** An heir still lets go if the stall comes before the plan has heard of its takeover. The plan's owner may be serving across a split, and clients must be sent there.
- **Test.** `a_stall_of_the_pool_takes_nothing_from_a_new_owner_that_the_plan_has_yet_to_name`.
