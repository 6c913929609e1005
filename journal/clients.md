# Clients: who is slow after a crash

Tenure takes over a killed node's keys in about 0.35 s. The question was how much of that real clients let an
application see. `tests/clients` runs them all against one cluster through the same faults; the figures are in
`docs/clients.md`.

Joins and leaves gave no errors on the first run that was read, because nodes forward or hold requests during a move
instead of refusing them. Crashes and freezes needed settings.

| Client | First try at tuning | Cause | Then |
|---|---|---|---|
| ioredis | killed 0.45 s, frozen 0.78 s | | kept |
| redis-py | killed 1.06 s, frozen 1.34 s | It fetches the map at most once a second, and its first fetch comes before the takeover. | 0.38 s and 0.79 s with `topology_refresh_min_interval` |
| redis-rs | frozen: until the thaw, with 15 errors in 3 s | A time-out is retried on the same node, and never refreshes the map. | 0.80 s, by reconnecting on a time-out |

I had expected time-outs alone to be enough for all three.

Could the server shorten the default waits? Not after a freeze: the client is blocked on a socket that only the
frozen process can answer. After a kill, redis-rs waits out its own minimum back-off of 1.28 s. redis-py might gain
if nodes held `CLUSTER SLOTS` until a takeover ended, but a client with a 200 ms time-out would then take healthy
nodes for dead. That was not built.

go-redis, Jedis and Lettuce were not run: Debian 12 has only go-redis 2 and 5, and neither Java client.
