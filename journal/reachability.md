# Knowing that a node can be reached

Beats show that a node reaches the pool. They say nothing of its advertised address, so a node behind a stopped proxy kept its keys for ever.
Clients cannot report, so other nodes stand in for them. [The rule](../docs/internals/control-plane.md#nodes-that-cannot-be-reached) is in the manual. These were the choices; the other sides were reasoned through, not built.

- **Who looks.** Heirs already keep channels to the owners that they watch. But a joiner owns nothing, and a node that loses its keys would lose its watchers, be forgotten, and get keys again.
  So witnesses come from a ring by node id, which no move changes. No verdict changes who looks, and a deposed node is no longer believed.
- **New connections, not pings.** A proxy that stops listening, a full accept queue and a name that is pointed elsewhere all leave old connections working.
  The cost is twelve connections a second to each node, which show in `total_connections_received`. The handshake exists already, and names the node that it wants.
- **None reaches it, or most fail.** With a majority rule, a fleet split into equal halves that clients both reach would drain half of its nodes, and fewer witnesses would have to be starved at once.
  With "none" it drains one in eight. A node that only nodes without clients reach is the exception ([B116](bugs/B116-joiners-depose-the-good-node.md)). Half of its witnesses must still miss it,
  or one node with the only client and a broken resolver would drain a whole fleet. So of three neighbours in the ring that are cut off together, the last keeps its keys. `status` names the others.
- **A witness can be the one that is cut off.** It counts only if it reaches some node, or is reached. Else three joiners from a wrong subnet would depose the one good node.
  Between two nodes alone nothing tells a cut from an isolated node, except clients. So there the one with clients wins, and if both have some, nothing moves.
- **Clients are counted where they connect** ([B114](bugs/B114-slow-verdict-between-two.md), [B120](bugs/B120-cut-in-a-fleet-of-two.md)). Only keys and maps count, since health checks send `PING` and `INFO`.
- **Believe the majority, and allow one appeal.** Clients with time-outs of 3 s say nothing until after the verdict. To wait for them would double their wait in the usual case, of one isolated node.
  Unlimited appeals would let one idle client that polls maps move the keys of a healthy, split fleet for ever.
- **Clients that wait protect, and never accuse** ([B156](bugs/B156-island-takes-every-key.md)). A node cannot tell a client that waits from one that was cut off from it.
- **Only trusted witnesses give or take keys** ([B116](bugs/B116-joiners-depose-the-good-node.md)). Trust spreads from the nodes that have keys, in the direction of the connection: nodes behind NAT reach out, and are not reached.
  The price: good joiners cannot rescue a fleet whose every node is cut from them, until those nodes are stopped. That looks exactly like a wrong subnet.
- **Handover, not takeover.** The node still reaches the pool, so the planner drains it as it does a leaver. Nothing is fenced, and a wrong verdict fails no request.
- **The last node keeps its keys.** The plan keeps the verdict meanwhile ([B115](bugs/B115-restart-beside-unreachable-node.md)), so the next joiner is preferred even if the two cannot reach each other.
- **A fleet that owns nothing trusts all.** Nodes accept no connection until the map is whole. Waiting for witnesses would give every partition to the first. So a node with a wrong address that starts with the rest has keys for about 2 s.

## Four checks a second

With one a second, keys had moved 2.3 to 2.6 s after a silent fault. A client with a time-out of 1 s, which asks the silent node for every second map, then waited over 5 s in 36 seeds of 413.
It is redirected there at 2 s. When it comes back, its connection has refused that slot and is closed, which costs one more map. Keys must therefore move within 2 s.
The 1.1 s and the 0.3 s of confirmation are what keep a busy node from seeming cut off, so they stay. The period was cut, and these moves no longer wait for the fleet to gather. Then none of 340 seeds failed.
