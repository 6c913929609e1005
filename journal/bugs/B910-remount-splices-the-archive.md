# B910: a folder that is unmounted for seconds breaks the archive

- **Status.** Fixed by H32.
- **Found by** outside testing of the archive, at 0.5.0.
- **Shows as** an archive that refuses every second. With two archivers, a rewind deleted 6,100 of 12,000 keys, and exited 0.
- **Cause.** A write to a folder makes its parents, so commits went under the bare mount point. Nothing tied a commit to the one before, so two archivers' commits made one chain, which lacked half a base.
- **Fix.** A commit has its predecessor's checksum, in a sequel that 0.5.0 reads past. An archiver finds that predecessor before and after it writes, and then its own objects. Readers check each link.
- **Not done.** A base does not count its portions: none can be missing from a chain whose links hold. Holding the folder open would have made `umount` fail. A chain that 0.5.0 has spliced cannot be told from a whole one.
- **Cost.** Three small reads for each commit, and one for each pack.
- **Tests.** Three scenes in `archive/src/tests/scenes.rs`, one of which continues an archive of 0.5.0. The guard `remount_breaks_archive`.
