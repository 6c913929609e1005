# B58: `safe_to_stop_a_memory_node` was true when stopping one stopped every key

- **Found by** cutting the compute nodes, but not the operator, off from one memory node of three.
- **Showed as** `ok` and safe, and no key served once another node was restarted.
- **Cause.** `status` went by its own links, and by checks that owners had recorded before the cut.
- **Fix.** An owner that cannot reach a seat or a copy, or finds its disk hung for a second, withdraws its check in the root. The partition is then unchecked until that node is back.
- **Costs.** Two more roots for each partition of a node that goes away, and an heir meanwhile checks the ends of its copies again. The verdict follows a cut by the time that it takes to notice one.
- **Not chosen.** Requiring the newest root on every seat misses idle partitions, and in a large pool some root is always in flight.
- **Test.** `audit::sparing`, which fails on 0.3.0.
