# B928: a feed that begins during a gap leaves keys out, and reports none

- **Status.** Fixed by H48. It is as old as the feed.
- **Found by** outside testing of the feed.
- **Shows as** a copy that lacks a partition's keys, with a later cursor, no `gap` line and exit 0.
- **Cause.** The copy was of the newest commit, and passed over the partitions that had no base there.
- **Fix.** The feed and the standby copy as of the last commit at which no partition was in a gap, and follow from there. If none is kept, the feed prints the `gap` lines.
- **Cost.** Such a feed meets the gap, and then needs `--resync` as any other does.
- **Test.** `a_copy_that_begins_during_a_gap_has_the_keys_from_before_it`.
