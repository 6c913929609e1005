Status: open. It still showed in one run on `fc0a153`.

# B82: a disk that fills later does stop its memory node

- **Found by** filling and hanging the disks of real memory nodes, on 0.3.0. The cause is from reading the code.
- **Showed as** a clean exit with `ENOSPC` at the first write after the disk filled: on XFS, after `cp -a` put a copy of the directory beside it; on ext4, after a move by
  `cp --sparse=always`; and on any btrfs, where it cannot start again while the disk is full. Each 2 of 2, and each control passed. Plain ext4 and XFS held.
- **Cause.** Space is taken only at the first start (`memory/src/files.rs`), and shared or copy-on-write blocks need new ones.
- **Suggested fix.** At each start, allocate the holes and unshare the blocks, minding B86. Set `FS_NOCOW_FL` on the new directory.
- **Test.** `tests/known-bugs/run BINARY B82` (`later_full_disk_stops_node`, which also takes `--btrfs`).
