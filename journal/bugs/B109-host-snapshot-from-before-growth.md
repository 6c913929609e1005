# B109: a host's snapshot from before the pool grew replaces all later writes

- **Status.** Open.
- **Found by** reading how a root is chosen after seats have moved ([B89](B89-grown-pool-keeps-seats-on-one-host.md)).
- **Shows as** every key reading its old value, after which `repair` and `check` exit 0. The pool had three nodes on one host, gained two hosts and was repaired. The first host went back to a snapshot from before that, with no compute node running.
  The other hosts were up and in `--pool`, and 1 ms slower. Three runs of three, one of them with some keys right. It did not show without the delay, with a snapshot from after the growth, or with compute nodes running.
- **Promise.** An acknowledged write [survives the loss of either machine](../../README.md). Three disks are old, so it is at the edge of [the assumption](../../docs/promises.md) of one old disk for each key, but only one of each key's present nodes is among them. Unlike K6, disks in reach have the later writes.
- **Cause**, by the code. `gather` ends as soon as `choose` is content. The old root names three seats on the old host, which count as "all", so the visits to the two seats that the directory wants are dropped.
- **Suggested fix.** Before a root is chosen with no trusted majority, wait for the wanted seats that it does not name.
- **Script.** `host_snapshot_before_growth`.
