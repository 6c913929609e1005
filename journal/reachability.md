# Knowing that a node can be reached

Beats show that a node reaches the pool. They say nothing of its advertised address, so a node behind a stopped proxy kept its keys for ever.
Clients cannot report, so other nodes stand in for them. [The rule](../docs/control-plane.md#nodes-that-cannot-be-reached) is in the manual. These were the choices; the other sides were reasoned through, not built.

- **Who looks.** Heirs already keep channels to the owners that they watch. But a joiner owns nothing, and a node that loses its keys would lose its watchers, be forgotten, and get keys again.
  So witnesses come from a ring by node id, which no move changes. That is also why two nodes cannot depose each other in turn: no verdict changes who looks, and a deposed node is no longer believed.
- **New connections, not pings.** A proxy that stops listening, a full accept queue and a name that is pointed elsewhere all leave old connections working.
  The cost is three connections a second to each node, which show in `total_connections_received`. The handshake exists already, and names the node that it wants.
- **None reaches it, or most fail.** With a majority rule, a fleet split into equal halves that clients both reach would drain half of its nodes, and fewer witnesses would have to be starved at once.
  With "none" it drains one in eight. The price: two nodes that reach only each other, and are each other's witnesses, keep their keys. `status` names them.
- **A witness can be the one that is cut off.** It counts only if it reaches some node, or is reached. Else three joiners from a wrong subnet would depose the one good node.
  Between two nodes alone nothing tells a cut from an isolated node, except clients. So there the one with requests wins, and if both have some, nothing moves.
- **Only trusted witnesses give or take keys** ([B116](bugs/B116-joiners-depose-the-good-node.md)). Trust spreads from the nodes that have keys, in the direction of the connection: nodes behind NAT reach out, and are not reached.
  The price: good joiners cannot rescue a fleet whose every node is cut from them, until those nodes are stopped. That looks exactly like a wrong subnet.
- **Handover, not takeover.** The node still reaches the pool, so the planner drains it as it does a leaver. Nothing is fenced, and a wrong verdict fails no request.
- **The last node keeps its keys.** The plan keeps the verdict meanwhile ([B115](bugs/B115-restart-beside-unreachable-node.md)), so the next joiner is preferred even if the two cannot reach each other.
- **A fleet that owns nothing trusts all.** Nodes accept no connection until the map is whole. Waiting for witnesses would give every partition to the first. So a node with a wrong address that starts with the rest has keys for about 2 s.

In the simulator, keys had moved 2.4 s after a silent fault. A client that asks the unreachable node for every second map still waited over 5 s, in 2 runs of under 150:
it pays a time-out each time, as it does for a frozen node. The recipe therefore leaves a silent node out of clients' lists, as the lasting faults do.
