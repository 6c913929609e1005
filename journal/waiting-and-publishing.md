# Waiting, publishing, and what else applications need

## The problem

No job queue ran. BullMQ's scripts use keys that they do not declare, and it blocks. Celery also publishes, and names keys of many slots in one transaction.
The options below were weighed on paper, and only those in bold were built. Their cost to `GET` and `SET` has not been timed.

## Undeclared keys

| Option | |
|---|---|
| Run the script again with each new key | Quadratic: a script that cleans up 5,000 keys would run 12 million commands |
| Give a script its whole slot | A numbered database is one slot, so each script would stop it |
| **The running job enters the key's line, by its order of submission** | It goes on where it was, and begins again only if another job is ahead. Older jobs wait only for running ones, so there is no deadlock |

The first version kept a connection's order in the store, and its drill failed 12 seeds of 200: `INCR` passed an earlier script on a key that the script had not declared.
The owner holds doubted writes (S22) before the store sees them, and held later orders only by their declared keys. It now holds a session's orders by slot, and 128 seeds passed.

## Waiting and messages

| Option | |
|---|---|
| Park the order at the owner | A lane drains before it moves, so each waiter would hold up every move |
| Poll with a cursor | The same, and a pattern needs a poll for every partition |
| **The owner sends news on the front's channel; the front tries again** | A try is an ordinary write, so receipts make it exactly once |

For a planned move, subscribing at the receiver beforehand races with the move. So a new owner keeps 5 s of messages, and a feed goes on from them if the epochs are consecutive.

Waking all of a key's waiters costs a try each for one element. Waking one at a time costs a sync each for a burst. So news wakes one, and each later success wakes two.

A script's `PUBLISH` may be for any slot. If its owner sent it on, a crash there would lose it unnoticed. It returns to the front inside the reply, and so in the receipt.

## Databases and the catalog

A database is a prefix with a hash tag, added as a request is read. Orders, watches and backups needed no change. The price is `DBSIZE`, which must list the partitions of databases that have been used.

Libraries and the setting for events are one hash. Pushing changes would need a channel from every node to its owner, even while nobody uses them.

The first design gave a front's copy a lease of 200 ms, and answered a change after that long. That was wrong: a machine whose clock stops during a pause wakes with its lease still running.
Drills that stop a gateway's clock ran a replaced function in 40 seeds of 40, and silently missed an event in 15 of 40. The first drills paused a compute node, and caught no sabotage: such a node is replaced, and drops its clients.

| For functions | |
|---|---|
| A read for each call | A pipeline would pay a round trip for each |
| **A read that began after the call arrived, shared** | It covers all that the connection had sent, and all connections that wait. A lone call pays a round trip |

| For the setting for events | |
|---|---|
| A write reads the setting | `SET` would pay while events are off |
| The change is told to every owner | A deposed owner can acknowledge it, and a new one has not heard |
| Every change disconnects subscribers | Programs that subscribe and then set it would lose their first events |
| **Save, pause, mark; a front that finds the mark before it has followed disconnects its subscribers** | Two operations on one key decide who was first, and no clock does |

## What failed

- A request that was parked got its database's prefix twice. The comparison with Valkey found it: two pipelined increments gave 2 and 3, not 2 and 5.
- A leaver that knows of no other node releases its partition, which adds two to the epoch. Its subscribers are disconnected though they missed nothing: 21 seeds of 150, with a leave just after the only other node had joined. That stays so.
- redis-py's cluster client would not send `PUBLISH` while `COMMAND` lacked the flag `pubsub`.
- A script's or a transaction's messages left as soon as it was saved. So they passed those of an earlier script in a slower slot, and an earlier `PUBLISH` that still waited for its turn. A load that mixed them showed this with no fault.
  One guess was that `PUBLISH` passed the scripts, but it has always waited for their answers. Now all take the same turns. A turn passes when the last message is submitted, not answered, so a pipeline pays no round trip for each.
  A closed connection has no replies to take turns by: its saved scripts' messages still leave, unless a later one has.
- A transaction sent its scripts' messages before those that it had queued. Each now carries the number of its step.

## Real queues through faults

`tests/clients/check_queues.py` ran 100,800 BullMQ jobs and 3,830 Celery tasks through 19 events, and each ran once. Celery had passed its quick check before, but its first run with faults found three things:

- **Its worker died at the first kill.** It puts unacknowledged tasks back with `WATCH`, which was refused because its client has a health check. A refusal strands those tasks, and a name that begins with `watch:` would abort its other transactions.
  The first fix let that client watch in numbered databases. It was withdrawn: any other program with such a client could then lose updates silently. Celery gets a user with `unguarded-watch`, and the error says so.
- Any node's failure restarted the worker, because it subscribes by a pattern. That pattern has no wildcard, so it now needs only its channel's partition.
- A restart runs a task twice. Valkey does the same when `CLIENT KILL TYPE pubsub` breaks the subscription, so the check turns remote control off.

## Timings

`tenure bench delivery` on 32 cores, through gateways, while four nodes became eight. Each figure is one run of 4 to 9 s, as p50 and p99 in ms.
Valkey is four servers with `appendfsync always`, one copy and no doubling.

| | Quiet host | Starved host | Valkey, starved host |
|---|---|---|---|
| 50,000 `SPUBLISH` a second | 1.6, 3.7 | 5.7, 16.5 | 0.6, 1.7 |
| 100,000 `XADD` | 2.8, 6.9 | 13.1, **45.1** | 2.4, 5.4 |
| 100,000 `RPUSH` | 2.4, 5.6 | 6.7, 18.7 | 2.6, 6.4 |
| An export of 100,000 `SET` to Valkey | | 133, 223 | |

The starved run suggested that a stream gets costlier as it grows. A local profile had no hot spot, and the quiet run met the limit of 20 ms.

BullMQ ran about 750 jobs a second, against 2,100 and 2,300 on one such Valkey. Celery ran 17 and 21, against 37 and 40. Those had a debug build, with the whole cluster and its clients on four busy cores.
[BullMQ's gap was traced later](bullmq-rate.md).
