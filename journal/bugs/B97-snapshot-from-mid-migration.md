Status: open. It showed in 3 runs of 3 on `8dd6fd5` with the snapshot taken that early, and not with one from before the migration or from later in it.

# B97: a disk from the start of a migration can be neither repaired nor given up

- **Found by** killing `migrate` at random moments and copying a disk, on real processes.
- **Steps.** Migrate a pool of 0.2.2. Copy one disk after its superblock is raised and before it has seats, as one might after a `migrate` that was interrupted. Finish the migration. Later start that node on the copy.
- **Showed as** the advice to run `migrate` again, which exits 0. The disk is then refused as damaged. `repair` fails and names itself, and `accept-loss` fails or names `repair`.
  If the first `repair` had not yet run, 1,129 of 3,000 keys get errors, though the copy has them all. A copy from just before the migration is mended.
- **Promise.** With two copies an old disk is harmless, `repair` mends it, and each error's advice works.
- **Cause.** `Migration::find` sees one raised disk among finished ones as `Phase::Finishing`, and `finish` marks it finished though it has no table of seats. `mend_records` then calls `restore_seat_index`,
  which finds no page of seats. `of_laggard` takes only disks with fewer copies, and a raised one has two.
- **Suggested fix.** Treat a raised disk with no seat index, beside finished ones, as a laggard. Or let `mend_records` make a table where it finds none.
- **Test.** `tests/known-bugs/run BINARY B97` (`snapshot_from_mid_migration`, which needs `BINARY_0_2`).
