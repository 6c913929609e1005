# B257: a gateway went on following a node that had lost the keepers

- **Found by** outside testing under stress.
- **Showed as** `TRYAGAIN` through a gateway for as long as a cut lasted, while other nodes served those keys.
- **Cause.** It changed nodes only when its own failed, and a node that cannot read the plan does not know that its own is old.
- **Fix.** S74: while requests wait, the gateway asks other nodes, and follows one with a later plan. Having such a node refuse followers, as was also suggested, would leave gateways with none when every keeper is down.
- **Test.** The drill `gateways-search`, which fails with `S74.stale` sabotaged.
- **Cost.** During an outage, each gateway fetches up to 32 plans a second.
