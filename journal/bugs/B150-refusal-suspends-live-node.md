# B150: a firewall's refusal suspends a live memory node, so that one death stops keys

- **Status.** Fixed: a seat is suspended only if other owners miss its node too. The drill `missed-by-one` and the sabotage `C14.alone` test that. It came with [B70](B70-restart-while-one-is-down.md)'s fix. 0.3.0 and `35b3e5e` do not show it.
- **Found by** reading that fix, and then refusing connections with a packet filter, on real processes.
- **Shows as** `TRYAGAIN memory node 1 is unreachable` until that node returns or is declared lost, though nodes 0 and 2 never stopped and every compute node reaches them. Before node 1 died, one compute node's
  connections to node 0 had been refused for 1 s. Opening the firewall and killing that owner do not help. If all compute nodes are refused for 0.3 s, every key stops. No data is lost.
- **Promise.** Keys are served while one memory node is dead, and any compute nodes fail with it. The known limit asks for a cut of 30 s, and so does B70's table.
- **Cause.** `has_stopped` takes one refused connection as the end of a boot. The owner suspends the seat at once, and lifting that takes both other nodes.
- **Suggested fix.** Suspend at once only if other workers cannot reach the node either, and after a refusal of a second or two. Or say in the known limits that a refusal needs no 30 s.
- **Script.** `refusal_suspends_live_node`. Its control, in which the firewall drops packets, passes.
