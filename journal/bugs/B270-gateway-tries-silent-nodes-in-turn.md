# B270: a gateway spent up to 2 s on each silent node

- **Found by** outside testing under stress.
- **Showed as** `TRYAGAIN` for over 30 s after 23 of 24 nodes had stopped.
- **Cause.** It dialled one address at a time, and `--cluster` last.
- **Fix.** S74: it dials twice as many every 50 ms, `--cluster` among them, and keeps trying each.
- **Test.** The drill `gateways-search`, which fails with `S74.silent` sabotaged.
- **Cost.** Connections that lose the race are dropped. A gateway may now follow a node through its `--cluster` address.
