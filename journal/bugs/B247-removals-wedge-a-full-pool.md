# B247: pops, or mere reads, left a full pool stuck for good

**Found by** outside testing of collections.

**How it showed.** After a few hundred pops from small lists in a full pool, every `DEL` and `FLUSHALL` failed, also after restarts.

**Cause.** A small removal gave a head pages, which took more room than it freed. It borrowed from the reserve all the same, down to the floor that deletes had, and left nothing to clean.

**Fix (T15).** A removal gives no head pages, buffers next to nothing, and is a put if it stores much more than it frees.

**What failed.** Sending each removal straight to its leaf also flushed all that its branch had buffered, and such a batch never fitted the reserve. A fixed slack of 4 KiB refused `ZREMRANGEBYRANK` of 200 members. The slack now grows with the tree.

**Tests.** `crates/collections/tests/all/room.rs`, and `a_full_pool_can_be_emptied_after_any_removals`.

**Cost.** In a full pool, a pop from a small collection writes a leaf.

## Room for deletes alone

The slack of large removals could still use up the reserve, and a pool that 65813d0e had wedged stayed so.

**Fix (C48, S129).** A batch of plain deletes that has waited 200 ms may go below the usual floor, and cycles then take fewer survivors. After any other removal has found no room, plain deletes get a batch of their own.

**What failed.** `experiments/reserve-for-deletes.patch` let every partition go lower, and failed seeds that had a memory node down. Now only a partition whose index is on sound members may, since no other's cycle repays what it takes.

**Tests.** The drill `overdrawn-reserve`, which catches the sabotage `C48`. It also takes `S10.return` over from `many-small-deletes`, which missed that in 175 seeds even before this fix. `a_pool_can_be_emptied_once_shrinking_has_taken_all_that_it_may` takes 11 s, and did not end in 45 s with either rule off. `wedged_pool_stays_full` has a pool that 65813d0e wedged.

**Cost.** Those deletes take 200 ms longer.

**Left.** If such a pool also has a memory node down, a `DEL` in a partition that used that node is refused until other partitions' deletes have freed room. `FLUSHALL` works. `wedged_pool_stays_full --down` shows it.
