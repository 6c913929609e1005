# B211: a pool of one copy split when two copies of a directory started together

**Found by** outside testing of disks. It is what [B103](B103-moved-node-returns.md) left.

**How it showed.** One compute node had the copy's address, and another the original's. Of about 11,000 acknowledged writes, the better directory lacked 450 to 700.

**Cause.** A worker used an address from `--pool` while the directory's did not answer, before any note had chosen between the two.

**Fix (C34).** A worker never uses an unproven alias beside members that are where the directory has them, with one copy or two. Only `move-memory` makes a copy the member. A command that merely looks at the copy no longer notes its boot.

| Option | Why not |
|---|---|
| Note a new boot by CAS before using it | That shuts out the witnesses of the earlier boot, who need 1.5 s. It also misses a copy of a node that never stopped, which has no new boot to note. |
| A second register for the chosen boot | A new format, a quorum of keepers for every restart, and the same miss. |
| Use no alias at all | A pool that is reached through address translation has nothing else. |

The first version stopped a pool that was reached only by aliases as soon as one member was replaced, since that one then had a recorded address. Three tests of migrations showed it.
Such a member now gets a flag in its entry, which earlier releases ignore. If one of those added it, the other moves have to be recorded.

**Cost.** A node that was restarted at a new address is not used until its move is recorded, even if `--pool` names it.

**What is left.** A worker that reaches *no* member at a recorded address cannot tell that one of its addresses leads to a copy. The witnesses then refuse whichever disk was noted second.

**Tests.** `a_worker_does_not_use_one_copy_beside_the_other_members_and_takes_the_original_once_it_is_back` replaces a test in which the worker first wrote to the copy. The simulator's drill `mixed-copies` fails with `C34` broken.
The drills of C15 now turn C34 off, or they would never reach a twin.
