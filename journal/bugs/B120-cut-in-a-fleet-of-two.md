# B120: in a fleet of two, a cut node keeps its keys while every client waits for it

- **Status.** Open.
- **Found by** fault testing of [B51](B51-unreachable-node.md)'s fix with a packet filter.
- **Shows as** every session waiting until the cut heals, in 5 runs of 6. With three nodes they wait 3.6 s.
- **Promise.** Keys wait 5 s at most, and [the journal](../reachability.md) says that of two nodes the one with requests wins.
- **Cause.** A fixed number of sessions that retry are all waiting for the cut node within milliseconds. They ask the other only for maps, which do not count as requests. So neither is a credible witness.
  One more client that goes on to other keys should end it.
- **Suggested fix.** Count any command from a client, or a new client's connection, as a sign that a node is reached.
  It needs a new signal from the connections to the board. A local health check must not count, or a cut node would seem to have clients.
- **Script.** `cut_in_a_fleet_of_two`.
