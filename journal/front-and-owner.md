# A front and an owner

## The problem

`compute` had 12,192 lines, and one `Worker` that every module could reach into. A gateway is the same code without a store, so it needed a boundary.
A channel was also one type for both of its ends, though only one end ever sends orders, and another node's orders went through the lanes of this node's own clients.

## The boundary

| Crate | Knows |
|---|---|
| `front` | Clients, RESP, order and routes. All else is behind the trait `Backend` |
| `orders` | Orders, answers, routes, and their bytes |
| `owner` | The store. Its own node's front is one more sender, whose generations it shuts out like any other's |
| `compute` | How to make a node of them, with the pool and the control plane |

| How orders reach the node's own owner | |
|---|---|
| As on a channel: copy the work, and keep the operation in a table | One path, but a copy, a second allocation and a look-up for each request. On paper |
| **Move the boxed operations in a batch, and hand them back in one** | Built. The owner is generic over the box |

A batch is handed over at 32 orders, at one that has several keys, or when the task that fills it pauses. So requests of different connections now share the store's prefetching.

The front has its own `Routes`, converted from each view of the plan. That costs one pass over the partitions, and lets a gateway be sent them.

## A connection's states

Three kinds of task and seven flags stood for a connection's states. Now it has a `Life` and an `Intake`, and its own task runs its four timers (`client/life.rs`).
Two waits stay outside: the 100 µs for the rest of a burst, which is on the hot path, and the sweep of connections that have not logged in, which limits its closes in a turn.

## What failed

- The first version kept each execution's reply in the store's job, which grew from 16 to 88 bytes. The store moves jobs between queues, and `memmove` went from 2% of the node's time in user space to 8%.
  The reply now lies in the order's box.
- We expected the parts to be smaller than the whole. The front and the owner are, but not with `orders` and the node: see [the sizes](#sizes). Threads' channels and the resending after a silence went,
  but receipts, the trait, the routes and the states came. What is left to delete is the courtesies to libraries, once a gateway has made them needless.

## Sizes

Lines, with inline tests, at the split: `front` 8,897, `owner` 1,624, `orders` 1,565 and `compute` 1,095. That is 13,181 in all, against 12,192.

## A gateway on this boundary

A first trial of 740 lines was the same front, with a backend that has no owner. In one run, 1.5 million pipelined `INCR`s went through 24 kills, freezes and leaves with no error. It became [the gateway](gateway.md).

## Courtesies

They are now one table of declared names (`client/quirks.rs`), and fingerprints are in one file (`client/greeting.rs`). Each of the 14 quirks was switched off in turn. Twelve failed a test. The other two now have tests that fail.

We meant fingerprints only to refuse `WATCH`. A renamed GLIDE could do without, since every unknown name can have its map. But two clients declare too little with their default settings:

| Client | By its name alone |
|---|---|
| iovalkey, and ioredis 5.4 | It has none. Its scans could again be empty with no error (B134), unless every nameless client got each key from every node |
| Blocking redis-rs | It shares the asynchronous client's. Either its pipelines fail after a join (B77), or the other is never redirected |

So the greeting completes those two names.

**Little could be deleted,** because direct clients were to fare no worse, and so the timers stay. A search for repeated code found no two places that share their logic. Before this change the four crates had 18,020 lines, against 12,165 before the split.
Files that serve only gateways, waiting, publishing, functions, databases and new commands had 3,518, which leaves 14,502. The front and the owner alone had 11,606 of those.

## A second look

We looked again for a general rule that would spare the greeting those two names. Telling redis-rs's clients apart by whether their requests overlap is only another fingerprint, and a redirect that asks which one it is gives the blocking client an error.
So they stay. [The greeting's timer](bugs/B155-slow-greeting-may-watch.md#the-last-timer-went-too) went.

The likeliest repeats of three lines or more were all signatures, constants or test set-up, and no public function was unused. The channel's codec and `CLUSTER` were split by job. **Nothing was made smaller.**

| Lines of `front` and `owner`, by whole files | |
|---|---|
| Gateways, receipts and pacing | 953 |
| Waiting, publishing and events | 1,725 |
| Users, functions, databases and new commands | 744 |
| Brief reads, and fairness between connections | 998 |
| The rest, which does the old job | 12,425 |
| In all, against the old 12,165 | 16,845 |

`orders` and `compute` have another 4,171, most of which the old crate also did.
