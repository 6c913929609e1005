# B97: a disk from the start of a migration could be neither repaired nor given up

**Found by** killing `migrate` at random moments and copying a disk, on real processes.

**How it showed.** A node came back on a copy from after its superblock was raised and before it had seats. The advice was to run `migrate`, which exited 0. The disk was then refused as damaged, and `repair` and
`accept-loss` both failed. Before the first `repair`, 1,129 of 3,000 keys got errors, though the copy had them all.

**Cause.** `migrate` took a raised disk beside finished ones to lack only the last step.

**Fix.** It takes such a disk to be from any step. It gives it a table of empty seats if it has none, forgets its lone roots, replaces its leases, and only then finishes it. It is then an old disk like any other.
It gets no roots, because the pool may have been in use since. With one copy it therefore needs `accept-loss`, or the latest disk.

| Option | Why not |
|---|---|
| Treat it as a disk from before the migration | That is refused until everything has two copies, but a raised disk has all that has one. |
| Let `repair` make a table where it finds none | The old leases and lone roots would stay, and one copy has no `repair`. |

**Cost.** Finishing an interrupted migration waits out one more lease.

**Tests.** `a_snapshot_from_the_start_of_a_migration_loses_nothing_though_no_repair_has_run` and `with_one_copy_the_loss_of_what_such_a_snapshot_lacks_can_be_accepted`.
