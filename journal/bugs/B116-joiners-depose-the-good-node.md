# B116: two joiners in a wrong subnet take every key from the one good node

- **Status.** Fixed.
- **Found by** reading [B51](B51-unreachable-node.md)'s fix, and then fault testing with a packet filter.
- **Showed as** the node that has the clients losing all its slots, for as long as the joiners run. Three runs of three. On 0.3.0 it kept a third. Three such joiners took half from three good nodes.
- **Promise.** Keys wait 5 s at most. [The journal](../reachability.md) says that joiners from a wrong subnet cannot depose the one good node.
- **Cause.** Such joiners reach each other. That makes each `Trusted`, and a credible witness against the good node, whether or not that has requests.
- **Fix.** A node is trusted, or trusted again, only when a chain of connections leads to it from a trusted one. Only a trusted witness deposes. One without requests deposes a node that has some only if that node reaches it.
- **Cost.** Joiners that are cut from every node with keys get none until those are stopped, even if clients reach only the joiners.
- **The same with trusted nodes.** Two of three that were cut off together deposed the third, whose clients all waited for them. Real processes showed it: the good node had no slot after 10 s.
  Now the side that [has clients](B120-cut-in-a-fleet-of-two.md) wins, also if they come after the verdict. The longest wait was 2.5 s with time-outs of 0.3 s, and 5.1 s with time-outs of 3 s.
  A joiner that only unreachable nodes reach is now unreachable too. `no_cut_deposes_a_node_more_than_twice` checks that such verdicts end.
- **What remains.** A node keeps its keys if most of its witnesses are cut off with it, as when three of four are: `only_peers_reach_a_node --island`. [The journal](../reachability.md) says why.
- **Tests.** `joiners_that_only_each_other_reach_get_nothing_and_depose_nobody` and `nodes_without_clients_depose_one_that_has_some_only_if_it_reaches_them`. On real processes the good node kept every slot, in three runs.
