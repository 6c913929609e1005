# B209: a copy of a pool displaced or ruined its original

**Found by** outside testing of disks. It is [B190](B190-a-clone-displaces-its-original.md), in two cases that its first fix missed.

**How it showed.** A copy that still named one node of the original gave the original up to 417 wrong answers. And compute nodes that had found the copy followed it once two old addresses had paused for 3 s, and lost up to 935 writes.

**Cause.** The guard needed to have heard of the moves, and forgot an address at its first failure. C26 mended both. But a compute node then *exited*, so its supervisor would start another that had none of the evidence.

**Fix.** A compute node that has found a second pool stays, gives errors on all its threads, and names both sets of addresses. Only a signal ends it.

**Cost.** An operator has to restart it.

**Test.** `a_compute_node_that_finds_a_pool_beside_its_copy_names_both_and_serves_neither_for_good`.
