# B445: `SUBSCRIBE` and `UNSUBSCRIBE` overtook their connection's earlier `PUBLISH`

- **Found by** outside testing of clients.
- **Showed:** a pipelined `PUBLISH` counted the subscription behind it, and one ahead of an `UNSUBSCRIBE` was lost.
- **Cause:** Subscriptions changed as they were read, and messages left later.
- **Fix:** S98. Such a request waits until all earlier ones of other kinds have been answered.
- **Test:** `a_subscription_does_not_overtake_its_connections_message`.
- **Cost:** That wait.
