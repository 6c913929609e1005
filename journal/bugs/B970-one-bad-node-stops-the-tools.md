# B970: one bad node at the start of `--cluster` stops every tool

- **Status.** Fixed. 0.4.0 has it too. [B755](B755-standby-exits-at-its-start.md) fits it, but was never traced.
- **Found by** outside testing of the standby.
- **Shows as** exit 1 at every start, where the first node hangs or waits for its pool, and the others are well.
- **Cause.** The first node that accepted a connection was the only one asked, once.
- **Fix.** `Cluster::open` makes the whole first contact at each node in turn. It goes round for 10 s if one answers and is not ready, and the error names every node's failure. Later maps are asked of all the named nodes too.
- **Cost.** Each node that hangs delays the start by 6 s.
- **Test.** `a_node_that_hangs_at_the_start_of_the_list_stops_no_tool`.
