# B115: restarting the one good node leaves every key on an unreachable one

- **Status.** Fixed.
- **Found by** reading [B51](B51-unreachable-node.md)'s fix, and then fault testing with a packet filter.
- **Showed as** no request answered after a restart by SIGTERM, beside a node that is cut from it both ways. The restarted node gets no slots. Three runs of three; after SIGKILL it gets them all.
- **Promise.** Keys wait 5 s at most. [The journal](../reachability.md) says that the next joiner is preferred even if the two cannot reach each other.
- **Cause.** The leaver, as planner, publishes the unreachable node as `Active`, since no better one stays. The next planner's `Reachability::new` reads that as `Trusted`. The joiner is then missed by its only witness, and is found unreachable itself.
- **Fix.** The plan lists such a node as `Unreachable` even while it has the keys. When no worker is `Active`, the unreachable ones are receivers and ordinary heirs. The plan's format is unchanged.
- **Not chosen.** Preferring a joiner that has clients: a node without keys has no requests.
- **Cost.** `status` calls a stand-in unreachable until it has had requests for 2 s, or a trusted node reaches it. It is no relay meanwhile.
- **Test.** `a_restarted_node_is_preferred_to_those_that_stood_in_whoever_plans`. On real processes the longest wait was 1.1 s, in three runs.
