# Longer turns, and reads without lines

## The problem

A request ran over 11,000 instructions in a flat profile, and [small tunings](request-path.md) had stopped gaining. The aims, on 16 cores, were 4 million requests a second
multiplexed, 650,000 pooled, and 6,000 instructions. **All three were missed.** One saturated node got 1.4 to 1.8 times faster, and a fleet showed no gain beyond its noise.

## The roofline

Nanoseconds of a compute node for each request of `steady`. The floor is a program that only parses, looks up, and moves the same bytes. Its figures are from another day.

| | Kernel | User | The floor's user | Most gain from user time |
|---|---|---|---|---|
| Multiplexed, one node | 740 | 2,990 | 550 | 2.9 times |
| Pooled, one node | 6,480 | 5,450 | 1,080 | 1.6 times |
| Multiplexed, 12 nodes on an EPYC | 2,890 | 5,180 | | 2.8 times, with none at all |
| Pooled, 12 nodes on an EPYC | 22,700 | 9,690 | | 1.4 times, with none at all |

So twice the fleet's multiplexed rate needs three quarters of the user time gone, and 650,000 pooled needs all of it. Multiplexed, half of one node's kernel time is copying and clearing pages.

## How it was measured

The machine had two or three runnable threads for each core, and one build's CPU time moved by 40% between runs. What worked was to run the builds **at the same time on the same four cores**,
each with one compute node, three memory nodes in RAM and its own generator, and to compare CPU time a request. Every answer was checked.

`scripts/count-instructions.py` counts under Valgrind. That slows the node about a hundredfold, so whatever runs by the clock swells: choosing victims seemed the largest cost of a request.
The script therefore counts the tasks that requests pass through by themselves. Even those include the links' work for upkeep, the slow log and the allocator's timed sweeps, and grow by several hundred on a busier machine.

## What each change gained

| Change, each on top of the last | Instructions | Pooled | All servers' µs a request |
|---|---|---|---|
| Before | 11,310 | 14,780 | 6.3, 7.0 |
| The cache's slots in order; one search of the page directory; a call's access and keys worked out once | 10,950 | | |
| A group of sockets is read before any is parsed; no task between an event and a visit; fewer looks at the clock | 11,520, on a busier machine | 13,560 | |
| A read waits for its load without a line (S27); boxed jobs; a `GET`'s value is copied once | 10,130, likewise | | 5.7, 6.7 |
| 512 requests a turn, not 128 | In both rows above | | **4.4, 4.9** |

In another sitting, all of it took the mix from 7.4 and 7.3 µs to 4.7 and 4.1. Only `GET`s went from 2.8 to 2.2, and uniform ones from 3.5 to 2.4 and 2.7. Pooled was 16.0 and 15.2 before, and 14.6 and 15.6 after.
In a third, the mix went from 7.6 to 5.3, and pooled from 19.3, 18.9 and 19.4 to 15.1, 17.9 and 19.3. A lone client got 9,000 answers a second from both.

**The length of a turn gained most.** A frame costs a memory node as much as thirty reads do, and a turn of 128 put about twenty in each. The limit binds only when several connections have a backlog.

| Requests a turn | 512 | 1,024 | 2,048 |
|---|---|---|---|
| All servers' µs a request | 4.75, 4.77 | 4.53, 4.49 | 4.17, 4.74 |
| The memory nodes' | 1.25, 1.37 | 1.07, 1.15 | 0.98, 1.18 |

At 128 the memory nodes took 2.0 and 2.4. We stopped at 512, since everyone else waits for a turn.

**Keys with deadlines.** A read that loads one must [confirm the time](cluster-time.md), which took a second round trip. After one such load, the next 64 ask for the time as they begin.
A lone client's median went from 83 to 89 µs to 69 to 75. Saturated, no change showed.

## The fleet

Thousands of requests a second: 12 compute and 4 memory nodes on 16 cores of an EPYC, in three alternating runs. The third ran under `perf`. From the starred run the host withheld 66 s of CPU.
The later build also [writes each byte once](writing-once.md), which is where the `SET`s' gain most likely comes from.

| | `9493c1a` | After |
|---|---|---|
| Only `SET`s | 175, 172, 129 | 241\*, 238, 192 |
| Multiplexed | 1,963, 2,061, 1,376 | 2,129\*, 1,989, 1,903 |
| Uniform `GET`s | 2,359, 2,667, 2,331 | 2,921\*, 2,355, 2,605 |
| Pooled | 482, 429, 357 | 234\*, 415, 416 |

In the third pair, a compute node's user time fell from 5.2 to 3.4 µs multiplexed, and from 9.7 to 7.8 pooled.

What limits each:

- **Pooled: the kernel.** It has 70% of every compute node's time.
- **Multiplexed: the slowest compute node, we think.** The median request takes 14 ms and the p99 400, and `GET`s alone show the same. So the closed loop's backlog is at few nodes.
  The others are 90% busy too, but have no backlog from which to fill long turns. Memory nodes are 78% busy, and the generator uses 5 of its 16 cores. Why the slowest node did not gain as a lone one does was not found.
- **Only `SET`s: not the processors.** Compute nodes work for half the time.

## What failed

| Tried | Result |
|---|---|
| One `io_uring` call for 128 sockets, in a program that did nothing else | A receive took 222 ns against 270, and a send 1,860 against 1,890. That is under 1% of a pooled request, so it was not built in |
| Room for 2,500 small blocks of each size in the allocator's thread cache | 4.2 and 4.6 µs, against 3.8 and 4.3 |
| That, with huge pages | 3.7 and 4.5 |
| The `crc32c` crate, or one chain of CRC instructions | 109 and 90 ns for 1 KB, against 46, although they run fewer instructions under Valgrind |

Wrong guesses:

- That the cost was in moves, allocations and lines. Removing most of those gained 5 to 10%. No instruction has over 1.5% of the samples: the rest is hundreds of checks, each needed, at about one instruction a cycle.
- That reading sockets in groups would take most of a pooled request's extra user time. Its extra instructions fell from 3,500 to 2,000, but all servers' time fell by about 5% in the median of five steps, which is within the noise.

A `GET` still allocates three times: its operation, its job and its reply. Not tried: profile-guided optimisation, which suits such a profile; and a cheaper append, which runs about 15,000 instructions and seldom carries two writes.
`experiments/inlined-socket-calls.patch` inlines the callers of a socket's system calls, each of which shows about 50 ns in a pooled profile, perhaps for a mispredicted return. It was never timed.
