# B104: `repair --lost` gave up the only good disk, though a read would have shown that

**Found by** combining the operator's commands with snapshots of disks, on real processes.

**How it showed.** After a power cut one memory node came back on a snapshot, and a second was late. `repair --lost` of the second passed its guard, and a quarter of the keys or more were damaged.

**Cause.** The guard read nothing unless a root or a seat hinted at another loss. A node that had restarted, and that no owner had checked since, left no hint.

**Fix.** A recorded check counts only in the boots in which it was made. For each partition that uses the member and has no such check, the command does the owner's check itself, without the member: it reads the index, the
log, and the last record in each segment. Drains and replacements pass the same guard.

| Option | Why not |
|---|---|
| Only if a partner's seat is untrusted | A partner may hold copies and no seat, or be trusted again before its copies are checked. |
| Read every record | A root has one hash for all its boots, so with the member down no check is ever current. Every declaration would read the whole pool. |
| Refuse whenever a partner has restarted | A disk that really dies in a power cut could then never be given up. |

**What is left.** A snapshot that lacks only the tail of an open log looks like a disk that lost power then ([K6](K06-rollbacks-that-nobody-saw.md)). [B202](B202-the-order-erased-the-only-copy.md) narrowed that.

**Cost.** Declaring a loss now first reads the indices and logs of the partitions that use the node, and one record and header for each of their segments.

**Tests.** `crates/tenure/tests/cli/giving_up.rs`: one is refused, and one with an honest restart is not.
