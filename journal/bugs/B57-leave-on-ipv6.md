# B57: on IPv6, a leave fails node-redis's commands

- **Status.** Narrowed. The rest is beyond any server.
- **Found by** reading how node-redis parses `SMIGRATED`, and running it on `::1`.
- **Showed as** a third of a quiet client's reads timing out after 5 s.
- **Cause.** It splits each address of the push at the first colon, so no IPv6 address can be written there. Nothing else that a node can send makes it fetch a map, except a redirect. After a close it waits 5 s, and fails what it has queued.
- **Fix.** A leaver stays while node-redis is connected, for up to 35 s, and no longer 2 s. The client disconnects once a redirect has told it. That serves RESP2 too, which has no push.
- **Cost.** Such a leave takes 35 s if a client is idle.
- **Left.** A client that is idle for all that time, and sends within 5 s of the close: `leave_on_ipv6`. The push can carry host names, which was tried only on IPv4.
- **Test.** `serving::libraries::a_leaver_stays_for_a_node_redis_that_it_cannot_tell`, which fails without the fix.
- **On Valkey Cluster 9.1,** by `loads.on_valkey`, the script had 20 of 60 reads time out after 5 s, in both runs, where Tenure had 21. Valkey does that on IPv4 too. Its emptied leaver stayed for 10 s.
