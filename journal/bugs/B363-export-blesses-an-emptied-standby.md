# B363: an export exited 0 after its destination had accepted a loss

- **Found by** outside testing of the operator's tools.
- **Showed as** "a whole copy", with 3,514 of 5,000 keys.
- **Cause.** Only Valkey destinations were asked whether they still had their data. `restore` and `import` did not ask either.
- **Fix.** `accept-loss` first raises the pool's generation, which all three tools compare before they exit 0 (S83). It is the superblock's count of renamings, which earlier releases carry unchanged. The members' incarnations would not do: a harmless repair raises them, and a loss on two old disks does not.
- **Tests.** `no_tool_cuts_over_to_a_cluster_that_has_accepted_a_loss`.
- **Cost.** A tool also exits 1 if the pool is renamed while it runs.

An independent check found two gaps. A gateway had no `pool_generation`, which the tools read as 0. Nodes now send it after each bulletin, where earlier gateways ignore it.
And a pool of one member had no other member to record it on. That disk now takes the time of day, since it may have forgotten earlier losses.
The test of both is `no_export_cuts_over_through_a_gateway_to_a_lone_memory_node_that_has_accepted_a_loss`.
