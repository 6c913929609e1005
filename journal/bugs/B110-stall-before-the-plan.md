# B110: a stall of the pool makes a node give up partitions that it has just taken

- **Found by** flood tests whose connections were closed, and traced while [checking them](../changed-tests.md). It is open, and is in 0.3.0 too.
- **Steps.** Freeze every memory node for 1.5 s as soon as a lone compute node serves.
- **Showed as** "lost the partition to another owner" for every partition, in 3 runs of 3, and not with the freeze 2 s later. Busy connections are then closed. No wrong answer was seen.
- **Cause,** by reading. `review_held` lets go of a partition whose seats are out of reach, unless the plan names this worker as its owner. Just after a takeover it names it only as the appointee.
- **Fix,** not tried: keep it if this worker is the appointee and no rival is seen.
- **Script.** `stall_before_the_plan`.
