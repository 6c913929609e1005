# Scanning and flushing node by node

Cluster clients send `SCAN` and `FLUSHALL` to one node after another. While each node covered what it owned, a partition that
moved to a node which had had its turn was missed: 2,195 of 20,000 keys on a fleet of constant size, with no error. A cursor of 0
says nothing of the client, so no node can tell which pass a call belongs to.

| Option | Cost |
|---|---|
| Hold balancing still while anyone scans, and fail a scan if a node joins or leaves | A scan of 400 million keys stops balancing for hours, and a job that scans in a loop stops it for good. |
| A node also covers what it has lately given away | Needs a fleet-wide signal all the same, for a long scan of another node. Under a looping job every node ends up listing everything. |
| Divide partitions by a hash of the nodes' addresses | No signal, but a node never lists its own keys, and every change of the fleet must fail scans for a while, at start-up too. |
| **Freeze a copy of the slot map in the plan** | Chosen. The first call waits for one plan. A node may list keys that it no longer owns. |

Only the last was built; the others were judged on paper. Its details each close a hole:

- A client may hold a slot map from before a join, so a node gets no share in its first 30 s. Nodes that are in the first whole map
  that a planner sees are exempt, or a new cluster would list everything through one node. So a change of planner within 30 s of
  a join forgets that the node is new.
- A departed node's share cannot go to one heir, which may have had its turn, while a new process answers at the old address. Every
  node covers it, and scans under way start again. That repeats keys, so past a bound the shares are given up with an error.
- A share belongs to an address. By node id, a test that replaced a node and asked the new one at once missed 1,316 of 2,000 keys.
- The shares close in two steps. With one, a node could answer from shares that the planner was dropping, and the next node from new ones.

This is the one answer that rests on the plan. Rival planners in a split network can each draw shares, and a client that asks nodes
on both sides may miss keys. `CLUSTERSCAN` and the any-key port walk partitions, and need no plan.

## The other commands over all keys

| Found | Now |
|---|---|
| `DBSIZE` asked each worker for its total, so even the any-key port lost or doubled a moving partition | It asks each partition |
| A `FLUSHALL` that had deleted keys could end in `TRYAGAIN … nothing was changed` | `ERR the flush stopped part-way` |
| `SCAN … TYPE` with a misspelt name listed nothing, with no error | Valkey's error |
| One `SCAN` page could hold 40 MB of names, and sorted the partition's whole tail | About 3 MiB at most; only the page's hashes are sorted |

On the cluster port `DBSIZE` still counts what the node owns. Monitoring calls it all day, and would keep the shares frozen for good.
`KEYS` and `RANDOMKEY` are unknown commands, so they cannot mislead.
