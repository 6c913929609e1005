# B39: `migrate` gave two copies to a pool that could not hold them

**Found by** migrating small pools with many partitions.

**How it showed.** Three nodes of 24 MiB, with 256 partitions, were 26% full. After `migrate --copies 2`, every overwrite got `OOM`, and deletes nearly stopped.

**Cause.** The check counted live bytes only. Each copy of each partition also keeps segments that are partly filled: the ends of its log, survivors, index and manifest.

**Fix.** `migrate` applies `init`'s rule of eight segments for each copy of each partition, and takes four for each from the room before it allows 80% of that.

| Three nodes, 256 partitions, segments of 32 KiB | Full | Now, one run each |
|---|---|---|
| 24 MiB each | 26% | Refused, by `init`'s rule |
| 48 MiB each | 14% | Migrated and repaired; no put or delete was refused |
| 96 MiB each | 26% | The same |

**Cost.** It refuses some pools that would have worked, such as the last at 35%. With default settings each copy of a partition has about 64 segments or more, so the charge is about 6% at most.

**Tests**, seen to fail before: `a_pool_whose_partitions_would_not_fit_twice_keeps_one_copy` and `segments_that_are_partly_filled_count_against_the_room_for_two_copies`.
