# B115: restarting the one good node leaves every key on an unreachable one

- **Status.** Open.
- **Found by** reading [B51](B51-unreachable-node.md)'s fix, and then fault testing with a packet filter.
- **Shows as** no request answered after a restart by SIGTERM, beside a node that is cut from it both ways. The restarted node gets no slots. Three runs of three; after SIGKILL it gets them all.
- **Promise.** Keys wait 5 s at most. [The journal](../reachability.md) says that the next joiner is preferred even if the two cannot reach each other.
- **Cause.** The leaver, as planner, publishes the unreachable node as `Active`, since no better one stays. The next planner's `Reachability::new` reads that as `Trusted`. The joiner is then missed by its only witness, and is found unreachable itself.
- **Suggested fix.** Put the verdict in the plan apart from the state. Or trust a joiner that has clients over an owner that has none and that nobody reaches.
- **Script.** `restart_beside_unreachable_node`.
