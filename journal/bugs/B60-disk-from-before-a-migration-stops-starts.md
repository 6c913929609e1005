# B60: a disk from before `migrate` stopped every start and tool

**Found by** testing upgrades with snapshots of disks.

**How it showed.** With one memory node on such a snapshot, each new compute node, `status` and `repair` exited with "belong to different pools".

**Cause.** Opening compared whole layouts, not pool ids. And no command could use the disk: one of format 2 was sent to `migrate`, which sent it to `repair`.

**Fix.** The layout with the most copies is the pool's (B15), and the disk is refused as from before the migration. `repair` and `accept-loss` migrate it alone:
it gets a table of seats with no roots, and the present superblock. It is then an old disk like any other, whose copies the owners check and replace.
`repair` leaves it alone while some data may have its only copy on that member.

Treating it as an empty disk was the suggestion. That would mean zeroing it, and would throw away what it may hold the only copy of.

**Cost.** None to a sound pool. In a pool of one copy, or if the member has been replaced since, the operator must empty the directory, and the error says so.

**Test**, seen to fail before: `a_disk_from_before_a_migration_stops_nothing_and_is_repaired`. `a_disk_of_an_earlier_format_is_repaired` covers format 2.
