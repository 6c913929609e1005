# B250: in a pool of three, a node that was given up never rejoined

**Found by** outside testing of disks and repair.

**How it showed.** The node ran and was never taken back, with no word in any log. The next failure stopped every key.

**Cause.** Erasing and admitting both waited until no partition was short of a seat. With two members all are, until a third joins.

**Fix.** A lost seat that has no member to go to is not waited for. Every wait is logged, and the planner posts it on the keepers for `status` (C31). `status` could not work the reasons out for itself, since some take a read of the whole pool.

**Tests.** The recipe `standing-order` (`C24.third`), and `crates/tenure/tests/cli/copies/orders.rs`.

**Cost.** None.
