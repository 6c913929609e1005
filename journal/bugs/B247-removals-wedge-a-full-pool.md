# B247: pops, or mere reads, left a full pool stuck for good

**Found by** outside testing of collections.

**How it showed.** After a few hundred pops from small lists in a full pool, every `DEL` and `FLUSHALL` failed, also after restarts.

**Cause.** A small removal gave a head pages, which took more room than it freed. It borrowed from the reserve all the same, down to the floor that deletes had, and left nothing to clean.

**Fix (T15).** A removal gives no head pages, buffers next to nothing, and is a put if it stores much more than it frees.

**What failed.** Sending each removal straight to its leaf also flushed all that its branch had buffered, and such a batch never fitted the reserve. A fixed slack of 4 KiB refused `ZREMRANGEBYRANK` of 200 members. The slack now grows with the tree.

**Tests.** `crates/collections/tests/all/room.rs`, and `a_full_pool_can_be_emptied_after_any_removals`.

**Cost.** In a full pool, a pop from a small collection writes a leaf.

**Left.** No part of the reserve is for deletes alone. So the slack of many large removals could still use it up, and a pool that 65813d0e has wedged needs two new memory nodes.

`experiments/reserve-for-deletes.patch` gives shrinking a higher floor and deletes a lower one. With it, pools that 65813d0e had wedged took 100 `DEL`s and a flush, in three runs of three.
But its own drill failed 7 seeds of 53, and `many-small-deletes` 3 of 92. The two that were replayed had a memory node down.
