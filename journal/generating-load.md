# Generating load that measures the server

## The problem

The peer answers up to 7 million pipelined requests a second on 16 cores, and the generator gets the other 16. It must
outrun that while verifying every byte, and must not add to a 2 ms limit.

All figures here are against 16 Valkey nodes with no persistence, on a 32-core virtual machine that was also compiling
(load average 30 to 53). They are single runs of 3 to 15 s.

## Speed

One event loop a thread, no allocation a request, and values made from a masked table that stays in the cache.

| | One generator thread | Sixteen |
|---|---|---|
| Pipelined, 1 KB | 1,037,000 a second | 5.0 million, with the servers at 15.0 of 16 cores |
| Unpipelined | 88,000 a second | 636,000, with the servers' cores full |

With sixteen threads the servers were the limit, so the generator's own ceiling there is not measured.

## Pacing

The poll's time-out counts in milliseconds, so each thread sleeps on a timer descriptor, and polls for the last 20 µs.
At 60,000 unpipelined requests a second, with the generator at real-time priority, a request was sent 30 µs after it was
due at the median, and 190 µs at p99. At ordinary priority and 200,000 a second, p99 was 4 ms on the same busy machine.
A run therefore reports that delay, and says when the generator itself was late.

Real-time priority is no general cure: at 1 million a second p99.9 of the delay rose from 8 ms to 31 ms, probably
because the kernel throttles real-time threads that never sleep.

## Batching, which was a mistake

A generator with cores to spare sends each request alone, even when it may pipeline, and the servers then pay a system
call for each. Holding requests for up to 200 µs, counted as latency, trades one for the other. At 1 million a second:

| Window | GET p50 | Requests a server CPU second |
|---|---|---|
| None | 0.34 ms | 95,000 |
| 200 µs | 0.59 ms | 115,000 |

Up to 0.2.2 the generator did that by default. It also gave writes connections of their own, and used as few threads as the rate
allowed, "because small batches cost the servers more". We thought that fair since every server got the same client. But no real client
does any of the three, and together they hid the main cost on a multiplexed connection: a `GET` behind a `SET` waits for the sync.
An independent generator showed it. At 400,000 a second it found a `GET` p99 of 2.0 to 4.0 ms where ours found 0.85, and it saturated 0.2.2
at 2.7 to 3.2 million where we had published 3.5.

We deleted the window and the write connections. As options they would only have made figures that no user can get.

It now agrees with the independent generator, as far as a machine at a load average of 60 can show. Two alternating runs of 3 s each, with four
compute nodes, two copies and 200,000 keys, in thousands:

| | Independent | `tenure bench` |
|---|---|---|
| Saturated, multiplexed, a second | 454, 908 | 619, 723 |
| That, a CPU second | 122, 153 | 146, 145 |
| Saturated, pooled, a second | 94, 218 | 194, 147 |
| That, a CPU second | 17, 28 | 28, 27 |
| At 140,000 multiplexed, a CPU second | 27, 18 | 23, 23 |

### The figures that we withdrew

Saturated, at de6b2a3, with a number of generator threads chosen for each system (6 for Tenure and 16 for Valkey), and with cores set apart for
the memory nodes. Medians and ranges of three runs:

| Requests a second | Pipelined | For each CPU second | Unpipelined | For each CPU second |
|---|---|---|---|---|
| Tenure | 3.51 million (3.45 to 3.81) | 220,000 | 682,000 (681,000 to 702,000) | 43,000 |
| Valkey 9.1, `appendfsync always` | 2.36 million (2.05 to 2.68) | 237,000 | 473,000 (472,000 to 494,000) | 52,000 |
| Ratio | 1.49 | 0.9 | 1.44 | 0.8 |
| Tenure at `baseline` (e19b724) | 2.63 million (2.62 to 2.70) | 165,000 | 694,000 (665,000 to 736,000) | 44,000 |
| Valkey with no persistence | 4.07 million (3.90 to 4.31) | 255,000 | 681,000 (633,000 to 691,000) | 58,000 |

The evening, one run a figure, with two or four threads and a window of 300 µs:

| Peak | Commit | Late seconds of 45 | With doubled limits |
|---|---|---|---|
| 400,000 | `5973526` | 0, 1, 6 | 0, 0, 4 |
| 600,000 | `705425c` | 1, 0, 2 | 0, 0, 2 |
| 800,000 | `705425c` | 1, 2, 2 | 1, 0, 0 |
| 1 million | `5973526` | 11, 2, 14, 10, 6, 11, 1 | 1, 0, 9, 1, 1, 1, 1 |
| 1.5 million | `705425c` | 11, 11, 18 | 4, 5, 3 |
| 100,000, unpipelined | `3b95897` | 0 | 0 |
| 200,000, unpipelined | `3b95897` | 1 | 1 |
| Durable Valkey at 50,000, with no faults | `3b95897` | 29 | 10 |
| The same at 200,000 | `3b95897` | 41 | 18 |

The runs of `3b95897` have `--threads 4 --batch-window 400us` or `--pipeline 1`.

## Frozen nodes

A client that waits for a reply time-out measures the time-out, not the takeover. A short time-out breaks connections to
a peer that is only syncing. So silence starts a refetch of the slot map after 100 ms, and the connection is abandoned
only when the node has left the map, or after 2 s. At first it was enough for the oldest request's slot to have moved.
Saturated runs with no fault then lost dozens of connections, which fits a busy node giving a slot away.

That has a cost for correctness: a client that leaves never hears what a deposed owner says when it wakes. The chaos
workload adds stray reads, which go to random nodes and wait.
