# B245: one request breaks a shared channel

- **Found by** outside testing of gateways.
- **Symptom.** A request just within the limits gave other clients waits of 2.5 s and `UNKNOWN`, and closed subscribers.
- **Cause.** The front lengthened it, and the owner parsed it under a client's limits again. It took the failure for a broken peer.
- **Fix.** The owner's limits leave room for what a front adds. An order that it cannot run gets an error of its own (S57). A script's message that is too long for an order is never sent.
- **Test.** `gateway::isolation::requests_that_grow_beyond_a_clients_limits_on_their_way_leave_the_channel_open`, and `gateway::trust`.
- **Cost.** None. Owners of earlier releases still close the channel.
