# A node that nobody could reach kept its keys, and a joiner with a wrong address took healthy ones

- **Found by** fault testing of the fleet: a proxy stopped in front of one node, or a wrong port in `--advertise`. Its keys waited for as long as it ran, with `status` ok and nothing in any log.
- **Cause.** Only beats counted, and those go to the pool.
- **Fix.** Three witnesses keep dialling each node. It is given nothing until one reaches it, and is drained when none does. Witnesses and the planner log it, and `status` is not ok.
  [reachability](../reachability.md) has the options.
- **Cost.** Twelve connections a second to and from each node. Where nodes cannot reach each other's advertised addresses at all, joiners get no keys.
- **What is left.** A node that some witness reaches keeps its keys, even if no client does (`only_peers_reach_a_node`). Knowing which nodes have clients does not settle it:
  a node whose keys nobody wants has none either, while the others give out maps. Once drained it would never have one again, so it would have to be given keys on trial for ever,
  and a healthy fleet with one hot key would keep moving. Redirects that nobody follows would be better evidence, but a client with a right map gets none. This was reasoned through, not built.
- **Tests.** The simulator's `unreachable`, `planner::reachability::tests`, and `serving::fleet_health::status_names_a_node_with_a_wrong_address_whether_or_not_it_is_alone`.
