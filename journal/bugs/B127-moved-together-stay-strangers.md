# B127: memory nodes that moved at once never learn each other's addresses, and one is then shunned

- **Status.** Open. 0.3.0 does not show the outage.
- **Found by** following [the manual's steps for a move](../../docs/operations.md#resize) on real processes, for all three nodes at once. `TENURE_POOL` is corrected only after `move-memory`, as it says.
- **Shows as** three runs of `move-memory` that exit 0, with warnings that give no advice, and a pool that is ok and safe. But:
  - a compute node that starts while one memory node is down never uses that node. Its log says that the node "has moved to" its *former* address. When a second is then stopped, no key is served. Two runs of two.
  - no memory node's `/ready` passes, and `status` with one address in `--pool` calls the other two down.
- **Promise.** Nodes start in any order. All promises hold while one memory node is down. In `--pool`, one node that is up is enough.
- **Cause.** Each run reaches only the disk that it names, so each directory gets only its own new entry. Compute nodes merge the three in memory, and write nothing back.
  Then `consider_address` takes any disk whose own entry has another address than the known one for a disk that was left behind, even if its entry is the later.
- **Suggested fix.** In `consider_address`, `learn` the disk's own entry before comparing. Have `move-memory` fail, and say to run it again with the new addresses in `--pool`, if it reached no other directory.
  In the manual, correct `TENURE_POOL` first.
- **Script.** `moved_together_stay_strangers`.
