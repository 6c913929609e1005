# Two polling threads on one core

## The problem

In [a traced evening](late-windows.md) the worst spells lasted 100 to 140 ms, had every node late, and held no disk request over 2 ms. In most of them a worker had waited for a core, for up to 63 ms of 144.
With pooled clients a memory node's serving thread once waited for 317 ms of 500. Twelve workers and four memory nodes all poll on 16 cores, so two on one core leave another core with none.

This explanation is from how Linux schedules, and was not traced in the kernel. A thread that slept through a stall is woken on its waker's core, since a full machine is not searched for idle ones.
Two threads that take turns are both always warm in the cache, so the balancer is slow to move either. It also backs off while the busiest cores hold threads that it may not move.

## The roofline

Pinning every thread by hand is the most that placement can give. It is not a default, since a node does not know what else its machine runs.

## Options

Twelve compute and four memory nodes on 16 cores and one disk, at a steady 1.2 million a second. Variants took turns on one cluster, in steps of 1.6 s. A long yield is one of over 100 µs, by any worker.

| Sitting | | Long yields a second | `GET` p99 in each step, ms | Late, median |
|---|---|---|---|---|
| 1 | As it was | 340 | 9.0, 7.4, 5.6, 6.4 | 2.0% |
| | **Claims (S230)** | 50 | 15, 5.5, 7.7, 4.5 | 2.0% |
| | Pinned by hand | 22 | 35, 7.6, 5.0, 8.2 | 3.0% |
| 1, with asynchronous commits | As it was | 271 | 10, 10, 6.1, 7.3 | 3.7% |
| | **Claims** | 51 | 14, 5.0, 5.0, 4.2 | 0.9% |
| | Claims, and memory nodes never poll | 869 | 9.0, 6.5, 7.7, 7.0 | 3.9% |
| 2 | As it was | 217 | 12, 7.8, 6.4, 6.5, 7.8 | 1.9% |
| | **Claims** | 41 | 5.0, 6.0, 8.1, 10, 4.2 | 1.3% |

The host withheld 0.1 to 0.25 of a core throughout. **Claims remove five sixths of the sharing, and their gain in p99 is within the noise,** as is that of pinning. The disk decides these steps.
They are kept because the spells that they end are rare and long, and a step of 1.6 s seldom has one.

A claim is an abstract Unix socket, so it needs no file and ends with its process. Containers with their own networks do not see each other's claims, and fare as before.

Not built:

- **A hop to a random core** lands on another polling thread 14 times in 15.
- **Finding an idle core in `/proc/stat`** takes two readings some 20 ms apart, and both threads would pick the same one.

## Wrong guesses

- That the threads' waits for a core were the evening's main limit. My first trace summed a memory node's waits over each spell, and so blamed them for any long one. Its committing thread waits for a tenth of all time, late or not.
- That memory nodes should sleep, to leave cores for their disk threads. The median `SET` rose from 1.9 to 2.5 ms.
