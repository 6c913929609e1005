# B33: a stopped backup left a hidden copy of the data

- **Found by** sending SIGTERM and SIGINT to real backups.
- **Cause.** The file was written under a temporary name, which only a normal exit removed.
- **Fix.** It has no name until it is whole (`O_TMPFILE`, then `linkat`), which covers SIGKILL too. NFS cannot link such a file, so there it is copied at the end, under a name that is not hidden.
- **Tests.** `data::backup::a_backup_that_is_killed_leaves_nothing`, which fails on 0.3.0. The test of a backup through faults knew by the hidden file that it had begun, and now looks at its open files.
