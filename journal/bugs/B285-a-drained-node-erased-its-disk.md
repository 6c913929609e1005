# B285: a node that was drained after it had been given up still erased its disk

**Found by** outside testing of disks and repair.

**How it showed.** `repair --drain` exited 0, and the node later erased its disk and rejoined.

**Cause.** A drain proposed nothing for a member that was already lost.

**Fix.** It decides that the member is left alone, by the same code as `--lost`.

**Tests.** `crates/tenure/tests/cli/copies/orders.rs`.

**Cost.** None.
