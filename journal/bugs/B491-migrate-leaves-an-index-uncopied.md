# B491: `migrate` left an index with one copy

**Found by** CI, on a busy machine.

**How it showed.** `between_migration_and_repair_a_lost_disk_takes_only_the_values_that_it_held` lost 462 keys with a disk that held 256.
The others were all of one partition. It failed again in 1 run of 8, and then in none of 124.

**Cause.** `migrate` copies eight indices at once, and tried each once. In a crowded pool their cycles take turns at the reserve (S10), so one could get `Full`.
The tool then warned, and left that index to the compute nodes. That happened in 1 of 161 migrations of the test's pool.

**Fix.** It waits for its turn, as `accept-loss` did already. Both now call `cycle_in_turn`.

**Test.** The one above, unchanged. It meets the race only by luck.
