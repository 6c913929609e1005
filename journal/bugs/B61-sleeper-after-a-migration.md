# B61: a node that slept through `migrate` called sound partitions damaged

**Found by** pausing a compute node during `migrate --copies 2`.

**How it showed.** It woke, rejoined, and answered 60 of 60 reads with "partition is damaged", for which the guide advises a restore.

**Cause.** A superblock was read only when its memory node had restarted, so the node kept its layout of one seat.

**Fix.** A worker of one copy reads the superblock between reading its lease word and claiming it. A migration changes the superblock and then every lease word, so
no lease of the old layout outlives it. That also covers a node that starts, or is cut off, just as the migration begins. A worker with no lease looks twice a second.
One that sees more copies closes its links, and the process exits with status 1 and the reason. Its supervisor starts it again.

**Cost.** In pools of one copy, a round trip for each lease claimed, and two reads a second for each worker.

**Not built.** Opening the pool again in place: the board, the plan and every partition hang on the layout, and a restart is already safe.

**Test**, seen to fail before: `a_compute_node_that_slept_through_a_migration_stops`.
