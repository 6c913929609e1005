# B443: a gateway never dialled a node that was dead at its last news

- **Found by** outside testing of gateways.
- **Showed as** `TRYAGAIN` for good beside a healthy cluster, after two nodes died, then the third, and the first two came back.
- **Cause.** It tried only `--cluster` and the nodes that its last plan called alive.
- **Fix.** S74: it remembers the last 128 addresses of nodes that died or left. It tries them when no other has answered for a second, and asks them for a later plan when doubts have lasted for two.
- **Test.** `gateway::outages::a_gateway_finds_a_node_that_was_dead_at_its_last_news`.
- **Cost.** In an outage it dials addresses that may be another program's by then. As at `--cluster`, only TLS keeps its password from such a program.
