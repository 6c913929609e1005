# B180, B181: a memory node that returned with an empty disk

**B180.** Its seats were never suspended, so restarting a second node stopped every key.

- **Cause.** Since [B150](B150-refusal-suspends-live-node.md), an owner suspends a seat only once other owners' roots show that they miss it too. They show nothing for a disk that they refuse, because their check is finished without it.
- **Fix.** A refusal comes from the disk, not from one worker's link, so it needs no second opinion.
- **Not chosen.** Marking those checks unfinished, which would hide from `repair` whether the other copies had been checked.
- **Test.** The drill `restart-beside-the-empty`, with the sabotage `C14.refused`.

**B181.** It passed `/ready` at once, so a rolling update stopped the next node.

- **Cause.** A disk that was in no pool was taken to have nothing to wait for. It cannot tell a new node from one that has lost its disk.
- **Fix.** It is ready only once `init`, `add-memory` or `repair` has given it a place, and the pool is whole.
- **Not chosen.** Giving memory nodes `--pool`: while a name still leads to the old address, nothing there says that this node is the missing one.
- **Cost.** A script that waits for `/ready` before `init` must wait for `/health`. The manifests never did.
- **Test.** `a_restarted_memory_node_is_ready_only_once_the_pool_can_spare_another`.
