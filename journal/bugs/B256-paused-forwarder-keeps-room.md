# B256: Nodes that pause while they forward large writes hang the owner's other callers

- **Found by** outside testing of 65813d0e, under stress.
- **Showed.** After two nodes were paused in the middle of orders of 16 MB, a gateway's write of 2 MB hung, with all that followed it.
- **Cause.** An order keeps room for all of itself while it is read, and a node's had no time limit.
- **Fix.** S107, for nodes and gateways alike. An order that lags while others wait gives its room up, and queues again when more of it comes. After 4 s of silence its channel ends.
  The rule that gateways had, to end the channel after one slow quarter second, was not extended: it would give a busy node's writes `UNKNOWN`.
  Its first form caused [B434](B434-steady-orders-lose-their-channels.md).
- **Test.** The drill `slow-callers`, and its sabotage S107.
- **Cost.** Up to 28 MiB a thread, for what has come of such orders.
