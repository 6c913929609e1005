# B351: After a join, ioredis got sharded messages twice

- **Found by** outside testing of clients and connectors.
- **Showed:** 24 of 72 messages came twice. On Valkey Cluster none did.
- **Cause:** It subscribes at a slot's new owner, and counts on the old one to end the subscription.
- **Failed:** Valkey's `sunsubscribe` push alone. 18 of 72 still came twice.
- **Fix:** S97. On the cluster port, ioredis gets `MOVED` for another node's sharded channel, and is disconnected when one that it has moves away. It then subscribes again by a new map.
  A push would spare its other channels. But ioredis does nothing if the map that it then fetches is still the old one, and the program would not be told of the gap.
- **Test:** `a_library_that_follows_its_sharded_channels_is_kept_by_no_former_owner`.
- **Cost:** It misses that node's sharded messages while it reconnects.
- **Second fix:** If it fetched a map in the 100 ms before the old owner acted, messages still came twice. Now it gets only what its own node has posted, and any other message disconnects it. Relayed slots keep the first rule alone.
  With a map fetched every 20 ms through two joins, real ioredis got 424 of 20,256 messages twice before, and 0 of 16,800 after. While reconnecting it missed 44 before, and 278 after.
  The test is `such_a_library_gets_no_message_from_both_owners_just_after_a_move`.
- **The rest** is [B513](B513-node-redis-hears-twice.md).
