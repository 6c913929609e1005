# B120: in a fleet of two, a cut node kept its keys while every client waited for it

- **Status.** Fixed.
- **Found by** fault testing of [B51](B51-unreachable-node.md)'s fix with a packet filter.
- **Showed as** every session waiting until the cut healed, in 5 runs of 6.
- **Cause.** A fixed number of sessions that retry are all waiting for the cut node within milliseconds. They ask the other only for maps, which did not count as requests. So neither was a credible witness.
- **Fix.** A request for a map, or one that is redirected, shows that clients reach a node. `PING`, `INFO` and a map that is fetched from the node's own machine do not.
- **Cost.** A monitor that fetches maps from a cut node over another network passes for a client. Behind a proxy on the node's own machine, only keys count.
- **Test.** `of_two_that_are_cut_from_each_other_the_one_that_clients_ask_for_maps_gets_the_keys`. With the packet filter the longest waits were 2.5, 3.5 and 2.5 s.
