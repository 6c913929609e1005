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

We weighed these on paper and built the third (`crates/compute/src/routing/lanes.rs`). It costs a counter on the usual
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
