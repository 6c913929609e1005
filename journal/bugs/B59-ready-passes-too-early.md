# B59: a rolling update of memory nodes, gated by `/ready`, stopped the store

- **Found by** imitating the manifests on real processes: each node restarts at a new address, and its name follows 10 s later.
- **Cause.** `/ready` meant only that the array was loaded, though no compute node had reached it.
- **Fix.** After a start, a thread of the memory node's process surveys the pool as `status` does, and holds `/ready` back until the pool is whole, or shows no running compute node. It then ends, so a later fault elsewhere makes no healthy node unready.
- **Options.** `minReadySeconds` does not gate evictions. "Somebody has connected" passes when one compute node of many has. A probe that runs `status` needs a shell, and reads every seat for ever.
- **A hole in that (B106)**, found by testing the fix: a node that was itself cut off read only its own board, saw no beats, and passed. It now believes that only if it reaches every keeper.
- **Costs.** Memory nodes must reach each other. One that cannot open the pool, as with TLS and no `--tls-ca`, logs that and behaves as before. The manifests give it. Nothing was run under Kubernetes.
- **Test.** `cli::readiness::a_restarted_memory_node_is_ready_only_once_the_pool_can_spare_another`, which fails without the fix.
