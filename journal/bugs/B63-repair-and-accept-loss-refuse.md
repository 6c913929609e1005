# B63: `repair` and `accept-loss` each refused, and named the other

**Found by** running the operator's tools on real processes, with an old disk beside an empty one, and with a bit flipped in a superblock.

**How it showed.** Every key was served, but no command would restore the second copies.

**Cause.** `repair` judged a second loss by partitions, and `accept-loss` by segments. And `repair` took only empty disks, not damaged ones.

**Fix.** Where the seats leave a doubt, `repair` now reads everything without the node, as `accept-loss` does, and refuses only if something is missing.
It writes a damaged superblock, directory entry or seat index afresh on the member's own disk, which then counts as any that has restarted.

**Cost.** One `check`, in those cases.

**Elsewhere.** A foreign disk's message named `repair` too. It now says to start on an empty directory.

**Tests.** `changes::an_old_disk_and_an_empty_one_that_lack_different_data_are_repaired`; `a_damaged_superblock_is_written_afresh` in the pool's tests.
