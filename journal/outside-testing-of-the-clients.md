# The clients and connectors, on 0.5.0

No acknowledged write was lost, and no read was stale. The machine was busy throughout, and all processes shared three cores.

## Finds

| Bug | What | Showed | Control passed |
|---|---|---|---|
| B1025 | A gateway keeps all access after its user is switched off or removed | 3 of 3 | 1 of 1 |
| B1026 | The manual's time-outs make `BLPOP` lose 1.5 to 3.5% of jobs | 2 of 2 | 1 of 1 |
| B1020 | `PUBLISH` counts a leaving subscriber that never gets the message (I24) | 3 of 3; 2 of 3 with a fifth of the rounds | 3 of 3 |
| B1022 | Loading a numbered database over a distant pool gets `TRYAGAIN` | 2 of 2 | 1 of 1 |
| B1027 | One blocking `XREADGROUP` stops a node or gateway for 4 s | 3 of 3 | 2 of 2 |
| B1021 | One transaction of `FCALL`s, or one long name, gets a node taken over | 6 of 6 | 4 of 4 |
| B1023 | A `DEL` over several slots with an oversized name deletes the others | 3 of 3 | 2 of 2 |
| B1024 | A field cannot have 4 MiB, and one just shorter gets no deadline | 3 of 3 | 2 of 2 |

B1020, B1021, B1023, B1024, B1025 and B1027 also showed once each on 0.4.0. The other two were not run there. No suggested fix was built.

## What held

| What | Counts |
|---|---|
| `BLMOVE`, `BZMPOP` and consumer groups in two databases, watched transactions with scripts and expiring fields, `FUNCTION LOAD REPLACE` beside `FCALL`, messages and `set` and `expired` events. Two gateways and an any-key port, two or three threads, TLS in two runs. Joins, leaves, kills and freezes of compute nodes, and restarts and freezes of memory nodes | 3 runs, 95 events. 36,758 jobs, each taken once, the latest after 0.24 s. 12,103 commits, 62,982 calls and 256,235 messages, none wrong. No error replies. Subscribers were cut only after a compute node's kill or freeze |
| Random commands of every type with extreme arguments, alone, in `MULTI` and in scripts, with their events, beside Valkey 9.1 | 23,336 commands, 10 differences: see below |
| About 190 Lua snippets beside Valkey | Differences only in the order of tables, absent functions, and numbers from 2^51 up |
| `ACL DRYRUN` of 30 users and about 1,600 commands beside Valkey | Stricter, nearly all as documented. Laxer in two cases: see below |
| Hashes with expiring fields, renamed, copied and persisted, through a crash of both owners. Deadlines up to 2^63 − 1 | 208 keys, each with exactly its events. `DBSIZE` was exact |
| Blocked clients that close just before a push, with pauses of their node or gateway | 1,600, no job lost |
| Order of blocked clients in bursts (I23) | 48 rounds of 300 waiters, and 3 of 3,000. None passed another |
| Scripts that pop and then pass a limit | 20 limits, each undone |
| 40 commands at the limits of a request | The longest pause was 154 ms, with no takeover |
| One entry of 1 MiB for 400 blocked readers | All got it |
| redis-py's sharded subscription when its node leaves | It came back by itself, in 2 of 2 |
| Celery's tasks with a countdown, in a gateway's restart | All ran if the successor started at once. With a gap none ran within 20 s, as in Valkey's restart. No bug |

## Small differences from Valkey, not filed

- `GEOHASH` at longitude 180, the order of events among several keys, and `expired` coming at once for `MSETEX` with a past deadline.
- `SORT … BY nosort` three times, and `BITFIELD` once. They were not traced. Sets' order and `PFCOUNT`'s cache, both documented, would explain them.
- By `ACL DRYRUN`, a user with `db=1` may send `FUNCTION LOAD` or a keyless `EVAL` before it selects, and one with `db=0` passes the check for `COPY … DB 1`, which Tenure does not run.

## Leads

- By the code, a subscriber that lags by 1,024 messages has its `UNSUBSCRIBE` and `PING` left unread until it catches up.
- By the code, `refuse_queues_of` is quadratic when thousands of `XREAD` waiters meet an outage of 10 s.
- One `BLPOP` of 65,000 keys pauses a thread for 143 ms. Several at once may cause a takeover.
- B1022 with a near pool, towards 12 million keys.
- Not tried: a search for a hang-up by a client that has not logged in, `KEYS` with `NO_ROOM_FOR_PAGE`, one long `DBSIZE` on a closed lane, go-redis, the Node libraries, valkey-py, and a relay's death.
