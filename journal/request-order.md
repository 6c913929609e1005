# Keeping a pipeline in order while its partitions move

## The problem

A connection sends two writes to one key. The first reaches a worker that does not own the partition, and comes back. The
second reaches it just after the partition has. Sent again, the first now lands last. The same can happen between threads,
between nodes, and at the any-key port.

## Options

| option | cost |
|---|---|
| One write a key in flight on each connection | A pipeline gets one write a commit, and the hottest key takes a large share of any skewed load. |
| Sequence numbers for each connection and key | State at the owner for every remote client, which has to move with the partition. |
| One lane for each partition in each worker | A refusal briefly holds that partition's other clients too. |

We weighed these on paper and built the third (`crates/compute/src/worker/lanes.rs`). It costs a counter on the usual
path. Clients are redirected only when a request is admitted; after that it follows its partition. So one rule covers
threads, moves, relays and the any-key port.

Forwarding between threads is cheap. With `tenure bench --keys 100k --pool-ratio 3 --memory 2 --closed 4096 --threads 8`,
four nodes of one thread answered 805,000 and 914,000 requests a second, and one node of four threads, which forwards three
requests in four, 720,000 and 875,000. The machine was shared, and runs differed by more than the two did. We did not
build threads that share partitions under locks. Under `strace -c`, 20,000 unpipelined `GET`s on 50 connections took
20,578 reads, 20,485 writes and 790 polls, start-up and pool traffic included.

## What we got wrong

- **An heir's wait looked like a planned move.** A pipelined request is held through a move, but refused during a takeover
  so as not to delay other keys. We told the two apart by the plan, which names the heir before it may serve. The load
  generator showed late replies for keys that had not moved. A pipeline of 32 `GET`s to the survivor of two nodes took 239
  to 242 ms at worst in three runs, and 0.5 to 5.2 ms after the fix. Unpipelined clients
  still filled all their connections to the heir with held requests, so slot maps now name it only after its wait.
  In one run each of `tenure bench --pipeline 1 --keys 50k --pool-ratio 3 --rate 10k --duration 8s --events "2s freeze 1
  for 2s; 6s kill 1"`, that took unmoved keys' GET p99 after the kill from 195 ms to 0.49 ms, and the dead node's keys
  came back after 434 ms instead of 331.
- **Estimating reply sizes was not enough.** A pipeline that went from 1 KB values to 1 MiB ones had hundreds of reads
  under way before the first large reply, and the connection was closed for its memory. Unanswered reads are now capped too.
- **Two lanes deadlocked.** The simulator found two threads each holding work that the other's lane waited for. A
  sibling's work is no longer passed on to a third.
- **A leaving node closed its port too soon.** After 0.4 s without a request, a slow client that had not yet been
  redirected for every key lost its connection. It now waits 2 s while such clients are connected.
- **A frozen node could put an old value back**, by forwarding a write whose client had long since sent it elsewhere. After
  a pause, connections that have hung up are closed unread.
- **Boxing operations to make the store's queues smaller** made no difference that we could measure: 302,000 to 391,000
  requests a second on one thread without, and 337,000 to 421,000 with, three runs each. We left them unboxed.

## A refusal must outlast its pipeline

[A later decision](refusals-are-final.md) replaced what this section built.

A refusal covered only the requests that the node had already read: one read of 64 KiB at most. In a longer pipeline,
`SET k 1` was refused during a takeover, and `SET k 2` came in a later read. Being last, it had nothing behind it, so it was held
until the heir served, and ran. The retry then put 1 after 2. The window was the whole takeover.

The node cannot know when a client has seen a reply. A slow sender of one long pipeline looks the same as a client that
has dropped the refused request and gone on.

| option | cost |
|---|---|
| Hold pipelined requests through a takeover | Every other key on the connection waits 0.25 to 1 s. Refusals remain after 3 s. |
| Refuse until the request is resent | Some clients never resend, or resend on another connection. |
| Refuse for a fixed time | Too short for some pipeline, and added to every recovery. |
| Refuse until the socket first runs dry between two requests | Built first. Pipelines of 2,000 requests kept their order, and those of 50,000 did not. |
| Refuse until a resend or a real pause | Built (`client/{refusals,gaps,backlog}.rs`). A client that does not resend gets the slot back about 50 ms later, or 0.6 s if it never pauses. |

The first three were weighed on paper. Our wrong guess was that a dry socket means that the client has stopped. Flow control
empties it every window, and with requests of 22 bytes one such cut in 22 falls between two of them.

Just after a kill we sent `SET k 1`, filler and `SET k 2` in four ways: a million requests in one write, a million in writes of 6 KB,
and 60,000 at one segment a millisecond, with two segment sizes. Before, all four were reordered. After, none was in three runs, nor
was a pipeline of 2.5 million.

## Valkey GLIDE

With GLIDE 2.7.0, 24 tasks each appended numbers to a key of their own while one node of four was killed. Keys left out of order,
in three runs:

| | before | after |
|---|---|---|
| each command awaited | 0, 0, 0 | 0, 0, 0 |
| atomic batches of 8 | 0, 0, 0 | 0, 0, 0 |
| non-atomic batches of 8 | 5, 7, 7 | 7, 6, 6 |

We expected the short reach of refusals to be the cause. `strace` on the client showed otherwise: it sent one batch's
appends 809, 814 and 815 to one survivor, 808 and 811 to another, and 810, 812 and 813 to the third. No server can order those.
Commands started together with `asyncio.gather` were out of order on all 24 keys, and before the kill too.

## Watches

ioredis lost 12 of 48 watched updates in one join (`tests/clients/ioredis/watch.js`), and now loses none. A null in place of
`EXEC`'s `MOVED` would not have been enough: a redirected `GET` between `WATCH` and `MULTI` takes the transaction to the new
owner. So a watching connection is never redirected. A failed first `WATCH` nulls only an `EXEC` of the same pipeline,
because a later transaction without a watch does not expect null, and would be lost silently.

## A pipeline sent before reading

The node stopped reading at 32 MiB, and both ends waited. Closing there would also close clients that merely read slowly, and
reading 128 MiB from every client would let three slow readers use up a thread's buffers. So only a client that takes no
reply for 250 ms gets the larger allowance. Past it, input is dropped, so that the client can finish sending and read the error.

## Other faults of these kinds

We read every command's route: this thread, a sibling, a peer, a relay and the any-key port.

| found | now |
|---|---|
| `WATCH` and `FLUSHALL` ran behind a refused write, and writes ran behind a refused one of them | They take and pass on refusals. |
| `EXEC` ran unwatched behind a `WATCH` that had failed | It returns null. |
| A watched `EXEC`, or a read under a watch, got `TRYAGAIN` from a lane or the store | Null, or an error that no library retries. |
| A request behind a `TRYAGAIN` could get `MOVED`, which clients follow sooner | It gets the same `TRYAGAIN`. |
| After an unknown outcome closed a connection, its held writes still ran if this node was the heir | They are dropped. |
| A leaving node closed a connection that was watching but quiet | It waits, within its 6 s. |

Left as they were until B21 and B24: `SCAN` and `DBSIZE` run behind a refused write, and do not see it. A watched `EXEC` of unknown outcome
closes its connection (S3), and ioredis then resends it unwatched.
