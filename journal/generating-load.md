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

## Batching

A generator with cores to spare sends each request alone, even when it may pipeline, and the servers then pay a system
call for each. Holding requests for up to 200 µs, counted as latency, trades one for the other. At 1 million a second:

| Window | GET p50 | Requests a server CPU second |
|---|---|---|
| None | 0.34 ms | 95,000 |
| 200 µs (the default) | 0.59 ms | 115,000 |

`--batch-window` sets it, for every server alike.

## Frozen nodes

A client that waits for a reply time-out measures the time-out, not the takeover. A short time-out breaks connections to
a peer that is only syncing. So silence starts a refetch of the slot map after 100 ms, and the connection is abandoned
only when the node has left the map, or after 2 s. At first it was enough for the oldest request's slot to have moved.
Saturated runs with no fault then lost dozens of connections, which fits a busy node giving a slot away.

That has a cost for correctness: a client that leaves never hears what a deposed owner says when it wakes. The chaos
workload adds stray reads, which go to random nodes and wait.
