# B507: a scan for one hash tag found nothing at its slot's owner

- **Found by** outside testing with go-redis, which like Jedis sends `SCAN … MATCH {tag}*` only to the owner of the tag's slot.
- **Showed as** no keys and no error for 12 to 19 tags of 24, on three nodes. `KEYS` did the same.
- **Cause.** Only the lister answered, on the assumption that every node is asked.
- **Fix.** S151. It goes by the slot that a client would route the pattern to, so `*{tag}*` counts too. A tag before the first wildcard also confines the scan to one partition.
- **Tests.** `a_scan_for_one_hash_tag_is_whole_wherever_its_client_may_send_it`, and real redis-py in `redis_py_features.py`.
- **Cost.** A client that sends such a pattern to every node got each key once, and now gets repeats: from the owner beside the lister with redis-py, valkey-py, node-redis, GLIDE and Lettuce, and from every node with others, such as go-redis's `ForEachMaster`.
- **Left.** A program that uses one of those five to ask a single node of its own choice, by a map in which the slot has since moved, gets no keys. Valkey Cluster, by its design, does that to every client.

These were judged on paper:

| Option | Why not |
|---|---|
| Only the owner lists | Each key comes once, but a client whose map lacks the owner gets none ([B26](B26-old-map-misses-keys.md)). |
| The owner and the lister, for all clients | Balancing moves slots often, and Jedis would then ask the former owner until some other request is redirected. |
| Others answer `MOVED` | A client that asks every node reports it. |
| Every node, for all clients | redis-py's `scan_iter` would give each key 96 times. |
