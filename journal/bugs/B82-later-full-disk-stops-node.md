# B82: a disk that fills later does stop its memory node

- **Found by** filling and hanging the disks of real memory nodes, on 0.3.0. The cause is from reading the code.
- **Showed as** a clean exit with `ENOSPC` at the first write after the disk filled: on XFS, after `cp -a` put a copy of the directory beside it; on ext4, after a move by
  `cp --sparse=always`; and on any btrfs, where it cannot start again while the disk is full. Each 2 of 2, and each control passed. Plain ext4 and XFS held.
- **Cause.** Space is taken only at the first start (`memory/src/files.rs`), and shared or copy-on-write blocks need new ones.
- **Fix.** Each start allocates the files' holes and unshares their blocks, and logs a warning if it cannot. A new directory is marked no-copy-on-write.
- **Costs.** On XFS, the first start after a copy was made beside the directory copies the files.
- **Left.** ZFS, a snapshot or copy taken while the node runs, and a btrfs directory that an earlier release made: no call can reserve their space. The node exits cleanly, as it does for any failed disk. The manual says so.
- **Tests.** `a_start_takes_the_space_that_a_sparse_copy_of_its_files_lacks` in the memory node's tests, which fails without the fix. XFS and btrfs need a mount, so the script `later_full_disk_stops_node` stays; each of its three ways passed once.
