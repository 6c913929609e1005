# Real clients

## Who is slow after a crash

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

## What a leaving node owes them

"No errors in joins and leaves" had been shown only for three libraries, each with one command under way and never idle. With three more,
32 commands under way, and a copy of each that is quiet during the leave, five cases failed. The first four came in one run.

| Client | Error | Cause, in its source | Fix |
|---|---|---|---|
| go-redis, quiet | Connection refused, for 3.7 s | Only a redirect or a map older than 10 s (60 s in recent versions) makes it fetch one. | The leaver outlives the map. |
| node-redis, quiet | Time-outs, for 5.8 s | It fetches a map after 5 s of reconnecting, and fails what it queued meanwhile. | An `SMIGRATED` push. |
| node-redis, busy | `Disconnects client` | A redirect makes it fetch the map, and it destroys a connection that the map omits, with requests in flight. | Forward until the push, which makes it wait for them. |
| ioredis, auto-pipelining | `same slots allocation group`, 5 times an event | It queues commands by node, and checks them against the map again as it sends them. | Only the application can. |
| GLIDE, busy | Connection errors in 3 of 6 leaves of six nodes | It learns one slot a redirect, and fetches a map at most every 15 to 30 s. The leaver closed after 6 s, on requests in flight. | Stay while keys come, up to 35 s. |

After the fixes, five such leaves with busy GLIDE, and busy and quiet node-redis, gave no error. They took 9 to 13 s instead of 6.5.
I had expected GLIDE to be safe, since it passed every leave of one node. It still reports a time-out whenever the disk or the machine
stalls for 250 ms, so the test prints those and does not judge them.

The any-key port closed 0.3 s after the hand-over, because only cluster requests counted as activity. It now stays for 10 s whatever the traffic: a
load balancer sends new connections until it has noticed, so the present ones say nothing.

Options that lost, by reasoning; none was built:

| Option | Why not |
|---|---|
| Always stay for 61 s | Every rolling restart would take a minute a node, for the sake of one library. So the wait goes by `CLIENT SETINFO`. |
| Survivors send go-redis a needless redirect | Its first command after a silence may be for the leaver. |
| Push to go-redis | 9.17 has no `SMIGRATED`, and later versions could not be run. It would also miss clients with no connection to the leaver. |
| Push to every library that asks | redis-py fetches the whole map for each push, on each pooled connection, and had no errors. |
| Keep the leaver in the map for one slot | It makes node-redis's busy error rarer, and does nothing for the quiet one. |
| Never redirect ioredis, and forward instead | Its map would never change, so it would never use a new node, and would still fail at the leave. |

What was left then became [K25](bugs/K25-leaver-unknown-to-go-redis.md), [B56](bugs/B56-join-fails-pipelines.md) and [B57](bugs/B57-leave-on-ipv6.md). By its source, a redirect from a node that stays can still make
node-redis fetch the map just before a leaver's push arrives.

go-redis comes from Debian's unstable suite, as source. Jedis and Lettuce were not run: neither Debian nor conda-forge has them.
