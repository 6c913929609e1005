# B16: one disk lost during `migrate` took every key

**Found by** reading (K7), and then by killing a memory node and emptying its disk in mid-command.

**How it showed.** 0 of 4,000 keys could be read after one disk of four was lost. `migrate` refused the empty member, and `accept-loss` the raised pool.

**Cause.** Each command needed the other to have finished first.

**Fix.** `accept-loss` first finishes a migration that is due, without the members whose disks are empty, and then mends the pool as it would after any loss. A root that was
on such a member is skipped, and a log that leads there is closed beyond the damage. `migrate` alone still gives up nothing, and names the command.

The same dead end lay before the first step: a pool of an earlier format with an empty disk could be neither migrated nor mended by this release. It is now
migrated with one copy, and `migrate --copies 2` can follow.

Format 1 dealt its roots round the members, so with one copy the lost member may be the new seat of a partition that lies elsewhere. That root is left in its old member's
table, and `accept-loss` looks there for a root that it cannot find.

| Option | Why not |
|---|---|
| `migrate` goes on by itself | An empty directory may be a volume that failed to mount. |
| `migrate --lost N`, which formats the empty disk first | A second command that gives up data, with a half-formatted member to recover from. |

**Cost.** `accept-loss` asks every member for its superblock first. If several disks are empty, the migration does without them all: otherwise neither loss could be accepted first.

**Tests**, both seen to fail before: `a_disk_that_is_lost_during_a_migration_costs_only_its_own_keys` loses a different member at every twelfth step and checks each key, and
`an_earlier_format_is_migrated_without_a_disk_whose_loss_is_accepted` does it to a full pool of 0.2.2 whose logs cross members.

**What "its own keys" means.** Until `repair`, a partition's root, manifest and pages have one copy too, and take with them the values that they point to elsewhere. In that full pool, losing a founder left
1,134 to 1,177 keys, against about 1,285 had it been lost just after the migration. Losing the added member that had taken every latest checkpoint left none, during the migration or after it.

## The indices are copied at once

That last loss is now limited to the time that `migrate` runs. It ends by taking each unowned partition for one cycle, which writes the whole index on a pair and folds the log into it. An owner does the same for any
partition that it finds with an index of one copy, so pools that 0.3.0 migrated, or whose `migrate` was interrupted, get it too.

Of that pool's 1,879 keys, losing a founder with 541 KiB of values now takes 592, and losing the added members takes 256 and none. `between_migration_and_repair_a_lost_disk_takes_only_the_values_that_it_held` checks that
no two disks take the same keys, but for values that are split between them. The first version exited while segments were being freed, and stranded one; it now waits for them.

**Cost.** The outage grows by one cycle for each partition, eight at a time. That cycle may also clean, as any does.

**Still open:** a disk that is lost before then takes the indices that it held, as it would have before the migration began. Rebuilding an index from the surviving segments was not built: only the lost manifest says which
records are live and in what order, and cleaning drops tombstones, so it would bring back deleted keys and old values. `tests/known-bugs/run BINARY B16` shows it.

**Why it cannot be closed.** Take a key whose value lies on a disk that survives. In one history nothing more happens to it. In another it is overwritten or deleted, and that record and the index both lie on the disk that is lost.
The surviving disks are the same in both, so whoever serves the value gives a wrong answer in the second. Until `migrate` ends the pool has one copy, and this is the loss that one copy allows at any time. The lift from format 3 has no such window.
