# B249: after a power cut that one memory node did not survive, the standing order never acted

**Found by** outside testing of disks and repair.

**How it showed.** Up to all keys stayed down, and the planner logged that some compute node still reached the dead node.

**Cause.** Two checks needed the missing quorum. One believed roots that nobody could replace. The other counted live bytes through the absent member.

**Fix.** A root counts as an owner's word only if it could be replaced without the member, and no heir is stuck on it (C30). If only other roots claim to reach it, the planner looks again after 2 s, since a restart untrusts a seat for a moment. Live bytes are counted without the member.

Those checks had also kept the order from acting beside a snapshot, which would serve old values ([B202](B202-the-order-erased-the-only-copy.md)). No disk can tell a snapshot of itself from a loss of power, so the planner now tallies each member's count of mutations on the keepers, and the order waits beside a disk that lacks its tally (C29).
A device's snapshot from the last half second before the crash can still pass. Then the absent node keeps its disk (C28).

**Tests.** The recipe `standing-order` (`C20.stale`), the drill `restart-beside-the-absent` (`C29`), and `crates/tenure/tests/cli/copies/orders.rs`.

**Cost.** Under a standing order each keeper takes five small writes a second.
