# B203: default node-redis committed a watched transaction unchecked

- **Found by** outside testing of gateways and client libraries.
- **Showed as** hundreds of commits that repeated a number, in 15 restarts of a gateway.
- **Cause.** The front kept a list of libraries that lose watches, and trusted every other. node-redis checks its watch when `exec()` is called, and writes later, perhaps on the next connection. Our test killed the server only long before `exec()`.
- **Fix.** S70 turns the list round. Only go-redis, redis-py without a health check and plain redis-rs in RESP2 may watch without the `watch:` name. Each keeps a transaction on the socket of its watch. Lettuce, Jedis and any unknown name are refused until they are named. That also removed the tricks that recognised a renamed GLIDE, and widens [B151](B151-ping-bars-watch.md).
  Clients that declare no library may still watch: `valkey-cli` and hand-written ones are among them. That is the open rest of [B20](B20-watch-commits-unwatched.md).
- **Test.** `serving::named_watches::node_redis_needs_the_name_on_every_port`, `serving::libraries`, `tests/clients/check_watches.py`, and the drill `careless-clients`.
- **Cost.** Programs that watch through node-redis or an untested library must name that client.
