# B66: `accept-loss` published the operator's own address

**Found by** running the operator's tools on real processes, through a tunnel.

**How it showed.** Compute nodes could no longer reach the node.

**Cause.** The new entry took the address by which the command had reached the disk.

**Fix.** The entry keeps its address unless `--address` is given. It costs nothing.

**Elsewhere.** `repair` finds an empty disk only at the directory's address, or at `--address`.

**Test.** `accepting_a_loss_publishes_no_address_of_the_operators_own` in the pool's tests.
