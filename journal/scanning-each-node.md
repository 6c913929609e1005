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

## Shares were wrong, and one lister replaced them

The shares rested on two guesses about clients, and both were false: that a map is under 30 s old, and that nobody pauses for 30 s. redis-py keeps a map until it
is redirected, which a sweeper never is ([B26](bugs/B26-old-map-misses-keys.md)). And maps follow the seats sooner than the plan does ([B25](bugs/B25-scan-after-kill.md)).

A call says nothing of its client's map. So for each key, the nodes that list it must meet every map that was ever given out.

| Option | Why not |
|---|---|
| Keep shares, and cover those of nodes that are younger than the connection | redis-py connects lazily, so a new connection can carry an old map. The pause stays. |
| Every node lists everything | Right, but 96 times the work. Chosen for `FLUSHALL`, where the later nodes find nothing left. |
| Keep a dead node in the map until the plan has noticed | Delays a slot's recovery by a plan, and for good with no planner. |
| The oldest process lists | A restart makes an old address young, so an old map can hold only young processes. |
| **One lister, named in the plan and checked against the seats** | Chosen, with no timer that a client can outlast. |

Only the last was built. Its costs: all pages of a scan pass through one node, `SCAN 0` on the others reads the plan and the seats of up to 16 partitions, the first `FLUSHALL` does all the work (2.0 s against 0.6 s for 400,000 keys on six nodes), and repeats can last: three restarts of a whole fleet of four left all four listing.
They must: after three nodes at fixed addresses have restarted in turn, clients may hold the maps AB, AC and BC, and no one node is in all three. A successor is
an address that lists already where there is one, so such a fleet ends with two.

Testing the fix on real libraries found three faults in it:

| Fault | Now |
|---|---|
| The usual way to delete by pattern unlinks a node's keys on that node, and overlooks `MOVED`: 1,937 of 3,000 keys stayed | A connection that was given keys is served any key for 30 s |
| node-redis skips a node that has gone before its turn, and so listed nothing | Its map names the lister first. It reports a node that goes in its turn. |
| Each `SCAN 0` made its own reads, and a thousand at once delayed the beats and cost a takeover | Calls that wait together share one check |

What is left takes four things together: no planner, a lister that loses all its partitions and then inherits one back, a map from between, and every node of
that map alive again. The plan remembers 1,024 addresses.

## The other commands over all keys

| Found | Now |
|---|---|
| `DBSIZE` asked each worker for its total, so even the any-key port lost or doubled a moving partition | It asks each partition |
| A `FLUSHALL` that had deleted keys could end in `TRYAGAIN … nothing was changed` | `ERR the flush stopped part-way` |
| `SCAN … TYPE` with a misspelt name listed nothing, with no error | Valkey's error |
| One `SCAN` page could hold 40 MB of names, and sorted the partition's whole tail | About 3 MiB at most; only the page's hashes are sorted |

On the cluster port `DBSIZE` still counts what the node owns.
`KEYS` and `RANDOMKEY` were unknown commands, so they could not mislead. When `KEYS` was added, it took `SCAN`'s rule: a node's own share would have missed keys that were moving, and the whole list from every node would have repeated each for most libraries.

Later, [B176](bugs/B176-map-names-no-lister.md) showed that a map could still lack a lister, and maps are now checked for one.
[B507](bugs/B507-tagged-scan-finds-nothing.md) showed that some clients ask only one node, and [B508](bugs/B508-scan-repeats-after-restarts.md) has the attempts to end the repeats.
