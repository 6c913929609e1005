# B133: a node that died during `add-memory` bars a small pool from two copies for good

- **Status.** Open. It shows on 0.3.0 too.
- **Found by** killing a memory node while it was being added to a pool of one copy and two members, and adding two others.
- **Shows as** `migrate --copies 2` saying "this pool has 2" while `status` lists four, and advising `add-memory`, which never helps. `repair --drain 2` refuses a pool of one copy. Two runs of two.
- **Promise.** Every command can be interrupted, and a pool of three nodes or more can be given two copies. [B62](B62-hidden-member.md) says that a member which is still joining does no harm.
- **Cause.** `propose` in `pool/src/migration/mod.rs` ends the ring at the first member that is not active.
- **Suggested fix.** Let `add-memory` give a joining member's number to an empty disk in a pool of one copy, or let the ring hold a member that has departed. At least name the member, and advise a restore into a new pool.
- **Done so far.** The error names the member, and says to finish adding it or to restore into a new pool. Giving its number to another disk was not built: a command that was only paused could then activate the entry with the wrong address.
- **Script.** `abandoned_addition_bars_two_copies`.
