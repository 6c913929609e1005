# B793: a handover that meets a takeover logs that the partition is damaged

**Open, and not traced.** Found by [the second run at full size](../second-run-at-full-size.md).

**How it shows.** A compute node logs `a partition did not change hands`, with the duty `HandOver` and the error `partition N is damaged: too few of its seats have a root`. That came 50 times in 90 s of loading, and 4 to 30 times in each outage.
In the one that we followed, an heir had taken the partition from that live node 0.1 s before.

We saw no damage. No answer was wrong, and all partitions were served at the end. `tenure check` was not run.

**By the code,** `gather` reports damage whenever no visit failed and no root could be chosen. A giver visits only the seats that it still holds, which may be too few.
