# B171: node-redis's cluster client may watch if it gives no name

- **Status.** Fixed, except as noted below. 0.3.0 has it too.
- **Found by** trying the libraries' settings against the rules that refuse `WATCH` ([B20](B20-watch-commits-unwatched.md)).
- **Shows as** a driver booked twice, with no error, when the owner is killed between `WATCH` and `cluster.multi().exec()`. It did in one run on each of three builds. With its name, the client is refused `WATCH`.
- **Promise.** `WATCH` misses no change. The manual's list of set-ups that cannot be known did not have this one.
- **Cause.** With `disableClientInfo` it sends no `CLIENT SETINFO`, which was all that it was known by.
- **Fix.** On the cluster port, a client that gives no name and greets with an upper-case `CLIENT MAINT_NOTIFICATIONS` is refused `WATCH`.
- **Cost.** So is a nameless redis-py, which is safe.
- **Left.** In RESP2 it sends no such request, and still loses the update (`nameless_node_redis_watches --resp2`). By the code, so it does with `maintNotifications` disabled.
- **Test.** `serving::libraries::a_greeting_shows_which_clients_may_not_watch_whatever_their_names`. The script is `nameless_node_redis_watches`.
- **Since then,** [a client's name can declare its watches](B20-watch-commits-unwatched.md#a-name-that-declares-the-watch), which makes these set-ups safe too.
