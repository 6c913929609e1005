# B86: on XFS, the upgrade of a memory node's files needs about its size free

- **Found by** filling and hanging the disks of real memory nodes, on 0.3.0. The cause is from reading the code.
- **Showed as** "cannot upgrade ..., which takes up to 64 MiB more of the disk: No space left on device", for a 0.2.2 node of 1 GiB with 500 MiB free. 2 of 2; on ext4, 0 of 2.
  It fails with 950 MiB free too, and passes with 1,100, taking 16 MiB. Every compute node is stopped at that step. By arithmetic, the manifests' 4 GiB node on 6 GiB of XFS would fail.
- **Cause.** `memory/src/files.rs` calls `fallocate` from offset 0, and XFS reserves room for the whole range, even what is allocated.
- **Fix.** It allocates only from the old length, 16 MiB at a time.
- **Test.** None in the project, whose tests mount no file system. The script `upgrade_needs_whole_size_on_xfs` stays: it showed the bug just before the fix, and not after.
