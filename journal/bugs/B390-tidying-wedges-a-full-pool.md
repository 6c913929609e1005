# B390: tidying wedged a full pool that nobody was using

**Found by** outside testing of the fix of B248. No release had it.

**How it showed.** A pool was filled with hashes that each had one expiring field. Seconds after that expired, `DEL` and `FLUSHALL` failed, and restarted compute nodes panicked.

**Cause.** Tidying did unasked what pops did in [B247](B247-removals-wedge-a-full-pool.md). And the search of every segment, which a full pool starts, also read a link of the log that has no copies.

**Fix and cost** are those of B247, whose tests cover the first cause. The search now skips such a link.
