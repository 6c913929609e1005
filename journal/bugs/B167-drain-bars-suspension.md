# B167: a memory node that stops as a drain begins is never suspended

- **Status.** Fixed. It was a gap in the fix of [B70](B70-restart-while-one-is-down.md), so 0.3.0 waits too. Nothing is lost.
- **Found by** restarting memory nodes during an outage and a drain, with `loads.outages`.
- **Shows as** a third of the keys getting `TRYAGAIN memory node 2 is unreachable` until that node returns, after another node restarted 5 s into its outage. `status` meanwhile counts all partitions as served.
  Three runs of three, with the kill up to 0.3 s after the drain began. It did not show with the kill after 1 s, with no drain, or with one compute node.
- **Promise.** Owners suspend a stopped node's seats "within two seconds if its port is closed", provided that the other owners with seats there miss it too (`docs/internals/copies.md`).
- **Cause.** By the code, and since one owner alone does suspend: `Hearsay::do_others_miss` samples `pool.seated_on(member)`, which is where the directory wants seats. A partition whose seat has yet to move to the stopped
  node has neither a seat nor a copy there, so its check stays finished. `is_heard_by_owner` takes that for an owner that reaches the node, and one such partition bars every other worker's suspensions.
  The move cannot end while the node is down. Any other change that deals out seats should do the same, and for a silent node at any time in the 30 s before it would be suspended.
- **Fix.** A partition tells nothing of a member that its root's seats do not name.
- **Tests.** The drill `stopped-in-a-drain`, which failed 10 seeds of 10 without the fix, and the script `drain_bars_suspension`.
