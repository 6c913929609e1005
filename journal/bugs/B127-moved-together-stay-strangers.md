# B127: memory nodes that moved at once never learn each other's addresses, and one is then shunned

- **Status.** Fixed. 0.3.0 does not show the outage.
- **Found by** following [the manual's steps for a move](../../docs/operations.md#resize) on real processes, for all three nodes at once. `TENURE_POOL` is corrected only after `move-memory`, as it says.
- **Shows as** three runs of `move-memory` that exit 0, with warnings that give no advice, and a pool that is ok and safe. But:
  - a compute node that starts while one memory node is down never uses that node. Its log says that the node "has moved to" its *former* address. When a second is then stopped, no key is served. Two runs of two.
  - no memory node's `/ready` passes, and `status` with one address in `--pool` calls the other two down.
- **Promise.** Nodes start in any order. All promises hold while one memory node is down. In `--pool`, one node that is up is enough.
- **Cause.** Each run reaches only the disk that it names, so each directory gets only its own new entry. Compute nodes merge the three in memory, and write nothing back.
  Then `consider_address` takes any disk whose own entry has another address than the known one for a disk that was left behind, even if its entry is the later.
- **Fix.** A worker takes in a disk's own entry before it compares addresses. `move-memory` refuses if it reaches no other member, and the manual corrects `TENURE_POOL` first.
  A pool that is already in this state is mended by running `move-memory` again for each node.
- **Tests.** `a_moved_member_that_starts_late_is_used_though_the_others_in_reach_missed_its_move`, which had not ended after 100 s without the fix, and `members_that_move_together_are_made_to_find_each_other`, which failed.
  The script's own steps are now refused, and its control passes.
