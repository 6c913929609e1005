# Bytes in flight

A node's only bound on requests and replies was to close the connections that held the most. That missed whatever was not in a connection's buffers ([B42](bugs/B42-forwarded-replies-memory.md),
[B43](bugs/B43-closed-writers-memory.md), [B44](bugs/B44-unconfirmed-replies-memory.md)), and punished clients that had done nothing wrong. [The manual](../docs/production.md#a-compute-nodes-memory) has the limits.

## Decisions

| Question | Choice | Why not otherwise |
|---|---|---|
| Who holds a request's charge? | Its operation | A connection can close first |
| When does reading stop? | Before a request is read on, until there is room for all of it | Stopping at a total leaves every request half read, and none can finish |
| One limit for clients and other nodes? | One each | Two nodes that are full of requests for each other would both stop reading |
| One queue? | One for each size | A small request would wait behind gigabytes |
| Where does a reply wait? | In the store, before it is made | Its size is unknown until the owner has the value. Closing the partition's lane would stop its other keys |
| Who is waited for? | Only clients that would finish within 3 s | A few that never read, or stop halfway, would hold all the room. They keep their old allowance, and are closed first |

## What failed

- **Room in order of asking.** 60 clients read eight 4 MB values each, of 32 keys. The keys' lines took turns, so clients got later replies before earlier ones, could send none, and 33 were closed. With the oldest job first, none was.
- **One room for short and long replies.** With readers limited to 120 MB/s, a 2 KB read waited 10 s behind the long ones. Short ones now have their own.
- **Counting only replies that exist.** 400 clients read 32 values of 200 KB each, and half were closed, again for replies out of order. Expected replies now narrow the windows.

## What remains

Replies that finish out of order wait in their connection's buffers, and nothing can be held back for them without risk of deadlock. So when the buffers fill, long ones are dropped and read again in their turn ([B42](bugs/B42-forwarded-replies-memory.md)).
One that has a write to its slot behind it cannot be, and if those reach the limit, the largest connections are closed as before.
A forwarder that freezes with 48 MiB of replies unsent holds up the owner's long replies for half a second ([B113](bugs/B113-frozen-forwarder-holds-reads.md)).
Stopping a channel for long answers held up everything behind them, so those now wait at their owner ([B111](bugs/B111-readers-hold-up-forwarding.md)).

A lone node sometimes loses all its partitions when its pool freezes in its first second, and then ends its connections. The cause is not traced. So the tests that stall the pool count evictions, not ends.

## Measured

Peak resident memory of the largest node, with little cache, on a busy machine. No memory limit was set.

| Load | Before, MiB | After, MiB |
|---|---|---|
| B42: 100 clients read 4 MB values through another node | 2,738 | 142 to 148 |
| B42: one client sends 192 `MGET`s of 64 MB, and hangs up | 2,170 | 123 to 207 |
| B43: 200 clients write 4 MB values | 2,010, with most closed | 125 to 140, with none closed |
| B44: 100 clients read 1 MB values while the pool stalls | 286 here, and up to 2,700 elsewhere | 79 to 82 |
| 3,000 clients write 500 KB each | | 121 |
| 60 clients read 4 MB values, at 120 MB/s in all | | 270 |

The manual's 768 MiB a thread is the sum of the limits, with a margin. No load here reached several limits at once. Throughput was not measured.

The scripts of B42 to B44 and B47 also passed once at `b754243` with each compute node under `prlimit --data` of 1 GiB, the manifest's limit. No cgroup was tried.
