# B351: After a join, ioredis got sharded messages twice

- **Found by** outside testing of clients and connectors.
- **Showed:** 24 of 72 messages came twice. On Valkey Cluster none did.
- **Cause:** It subscribes at a slot's new owner, and counts on the old one to end the subscription.
- **Failed:** Valkey's `sunsubscribe` push alone. 18 of 72 still came twice.
- **Fix:** S97. On the cluster port, ioredis gets `MOVED` for another node's sharded channel, and is disconnected when one that it has moves away. It then subscribes again by a new map.
  A push would spare its other channels. But ioredis does nothing if the map that it then fetches is still the old one, and the program would not be told of the gap.
- **Test:** `a_library_that_follows_its_sharded_channels_is_kept_by_no_former_owner`.
- **Cost:** It misses that node's sharded messages while it reconnects.
- **Left:** If it fetches a map in the 100 ms or so before the old owner acts, messages can come twice until then. Other libraries keep their subscriptions through moves, so node-redis's `SUNSUBSCRIBE` may go to the wrong node.
