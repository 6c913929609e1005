# B513: After a join, node-redis heard sharded messages twice

- **Found by** outside testing of 513b6629. It is what [B351](B351-sharded-messages-twice.md) left.
- **Showed:** node-redis unsubscribed and subscribed again, and heard 9 of 24 messages twice.
- **Cause:** it unsubscribes at the node that its map names, and the former owner had kept the subscription. S97 applied only to connections with ioredis's name, and hardly to relayed slots.
- **Fix:** S97 is now the default on the cluster port, and the check of that name is gone. A relayed slot's subscriber is held to its map's relay, message by message (S156). [The options](../sharded-subscriptions.md) have the numbers.
- **Tests:** the guard `sharded_message_comes_twice` with five real libraries, and the drill `followers`, with the sabotages `S97` and `S156`.
- **Left:** while a slot's relays change, a node whose routes lag another's by over 100 ms can repeat a message that the other gives too. Moves between owners rest on no time.
