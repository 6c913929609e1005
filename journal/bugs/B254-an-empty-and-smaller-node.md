# B254: a node that came back empty and smaller was neither replaced nor given up

**Found by** outside testing of disks and repair.

**How it showed.** The planner logged the size that was needed for ever, and `repair --lost` failed with the same words.

**Cause.** An empty disk at the member's address was taken for its successor, and a small successor was an error.

**Fix.** Unless `--address` names it, a disk that is too small, or hangs, is no successor. The member is given up, and under an order the disk then joins with a new number.

**Tests.** `crates/tenure/tests/cli/copies/orders.rs`.

**Cost.** None.
