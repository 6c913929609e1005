# K25: a leaver did not wait for a go-redis client that had no connection to it

- **Found by** reading the rule for how long a leaver stays.
- **Showed as** "connection refused" for the client's first command on one of the leaver's keys.
- **Cause.** go-redis connects to a node only when it first needs it, and a leaver judged by its own connections.
- **Fix.** Before it goes, a leaver asks each node that has slots how long its clients keep a map, and outlives the longest. A node that does not answer within a second is passed over.
- **Cost.** While any go-redis client is connected, every leave takes 11 s, or 61 s from version 9.18. The protocol between nodes has one more kind of order.
- **Not covered:** a client that is connected only to other leavers.
- **Test.** `serving::leaving::a_leaving_node_outlives_the_map_of_a_go_redis_that_has_only_talked_to_others`, which fails without the fix.
