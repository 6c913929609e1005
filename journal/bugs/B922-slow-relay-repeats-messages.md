# B922: a slow relay repeated sharded messages

- **Status.** Fixed, by a new S156. It is what [B513](B513-node-redis-hears-twice.md) left.
- **Found by** outside testing of the suspected wrong answers.
- **Showed as** up to 57 messages heard twice, when a relay that was 300 ms from the pool was dropped.
- **Cause.** Each node went by its own routes, and the new one waited 100 ms for the old one to catch up.
- **Fix.** The owner stamps each sharded message with its relays, and the lister for slot 0. All nodes go by that stamp, so one at most gives a client the message. The stamp follows the message's bytes, where a front of 0.5.0 does not read. The 100 ms now only spare a reconnection.
- **Cost.** 16 bytes for each relay, on each sharded message of a hot slot.
- **Left.** A relay is chosen by the client's address. A client that has different addresses at two relays, and subscribes at both, is two clients to them.
- **Test.** The drill `lagging-followers`, with the sabotage `S156`.
