# B116: two joiners in a wrong subnet take every key from the one good node

- **Status.** Open.
- **Found by** reading [B51](B51-unreachable-node.md)'s fix, and then fault testing with a packet filter.
- **Shows as** the node that has the clients losing all its slots, for as long as the joiners run. Three runs of three. On 0.3.0 it kept a third. Three such joiners took half from three good nodes.
- **Promise.** Keys wait 5 s at most. [The journal](../reachability.md) says that joiners from a wrong subnet cannot depose the one good node.
- **Cause.** Such joiners reach each other. That makes each `Trusted`, and a credible witness against the good node, whether or not that has requests.
- **Suggested fix.** Trust a joiner only when a node that is already trusted reaches it. Let no witness without requests depose a node that has some.
- **Script.** `joiners_depose_the_good_node`.
