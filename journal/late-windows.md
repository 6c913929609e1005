# What makes the evening's windows late

## The problem

The evening had stood at 700,000 requests a second for three rounds, although the fleet saturates at four times that in RAM. We blamed the freeze, the joins and the bridges in turn, and had traced none of them.

All runs had 12 compute and 4 memory nodes on 16 cores of a 32-core virtual machine with one disk. An independent generator had 14 spinning threads on the other cores. No answer was wrong.

## The trace

The generator noted each late `GET` that was not excused, by node and millisecond. A node's late milliseconds were joined into **spells**. Each spell was set beside the disk's requests (`perf record -e 'block:block_rq_*'`)
and each thread's running and waiting time (`/proc/*/task/*/schedstat`, every 3 ms). Tracing takes two more cores, and so makes the third cause below worse.

| Cause | How it shows | What was done |
|---|---|---|
| The disk stands still for over 2 ms | All nodes are late at once. At 1.1 million it made 0.5 to 2.4% of the peak's `GET`s late | Fewer requests and wake-ups ([the disk](what-the-disk-costs.md)). **Not removed** |
| Two polling threads share a core | All nodes are late for 100 ms, with no slow disk request | [Claims of cores](sharing-cores.md) |
| The host withholds CPU time | Only while the disk is busy and nearly all 32 virtual cores spin: 0.1 s in a flood of 1,170 MB/s, about 1 s in an evening in RAM, and 1 to 14 s in one on the disk | **Not removed** |
| A log reaches its segment's end | Found by reading. It delays 3% of writes | [Crossing behind others](crossing-segments.md) |
| Clients time out on the frozen node | In RAM at 1.5 million, 5 to 8 nodes are late for 20 to 100 ms, from 0.25 or 0.38 s after the freeze. That is 0.3 to 0.5% of its window | Nothing |
| One heir gets too much | It had 185,000 `GET`s a second against a mean of 123,000, and nearly all the late ones, while the thawed node had none for 5 s | The planner now gives a thawed node its keys at once |

**For multiplexed clients the freeze is not the limit.** It uses up to half of its window's allowance, so that window is among the first to go. But on the disk the seconds before it are as late as those after.

**Nor are bridges.** With them an evening at 1.1 million had six late windows and a p99 of 9.5 ms, and without them six and 10 ms. They took 685 batches a second, which is under 1%.

## The roofline

A connection has a `SET` about every 1.4 ms, and each takes 2 ms. So nearly every `GET` waits behind one, and its p99 is a `SET`'s. At 1.2 million:

| | Mean, ms | p99, ms |
|---|---|---|
| One commit on one memory node, at 1.4 million | 0.66 | 2.8 |
| A batch, from leaving its worker until both copies have answered | 1.65 to 1.75 | 4.1 to 5.0, without the 3% that are late |
| The same, with 7 generator threads and connections | 1.32 | 3.2 |
| A `SET`, at its client (the first figure is the median) | 1.9 | 4.2 to 6.0 in the quieter steps |

A batch waits for the commit under way and then for its own, on the slower of two nodes. So the disk's tail passes to the client about doubled, and a commit's p99 must stay near 2 ms.

With 7 generator threads the host withheld 0.02 of a core in place of 0.1 to 0.2. Our reading is that the host's thread for the disk must displace one of our virtual cores when all of them spin. We cannot see the host, so that is not proved.
It would not apply to a disk that is a device. It does mean that polling, which shortens the median, lengthens the tail on such a machine.

## The final sitting

Commit 4084d175 took turns with the last release and with the floor, a bare prototype that ran for 10 s at the same steady rate. Each evening had a fresh seed and a pool of 1.5 times the data, and followed 8 s of saturating writes.
These are all the runs, in order. No request failed. Times are in ms, and include the excused requests. What the host withheld is in CPU seconds.

| Clients | Peak | Build | Late windows | `GET` p50 | `GET` p99 | `SET` p99 | Withheld | The floor after it: `GET` and `SET` p99 |
|---|---|---|---|---|---|---|---|---|
| Multiplexed | 800,000 | **4084d175** | 5 | 0.8 | 7.7 | 9.0 | 16.7 | 1.6, 2.3 |
| | | 513b6629 | 8 | 1.1 | 10 | 12 | 21.7 | |
| | | **4084d175** | **0** | 0.6 | 2.9 | 3.7 | 1.4 | 1.0, 1.3 |
| | | 513b6629 | 2 | 0.9 | 6.9 | 8.1 | 4.0 | |
| | | **4084d175** | 2 | 0.7 | 5.0 | 6.1 | 7.0 | 1.1, 1.5 |
| Pooled | 450,000 | **4084d175** | **0** | 0.3 | 2.0 | 5.4 | 0.4 | 0.4, 1.2 |
| | | 513b6629 | 3 | 0.5 | 9.7 | 12 | 1.9 | |
| | | **4084d175** | 3 | 0.4 | 3.8 | 13 | 11.3 | 0.5, 3.3 |
| Pooled | 400,000 | **4084d175** | 5 | 0.4 | 19 | 23 | 29.8 | 0.5, 6.9 |
| | | **4084d175** | 1 | 0.4 | 2.8 | 5.9 | 4.1 | 0.4, 1.2 |
| Multiplexed, 7 generator threads | 1.1 million | **4084d175** | 3 | 1.1 | 5.2 | 5.9 | 0.5 | |
| Multiplexed, in RAM | 1.5 million | **4084d175** | 3 | 1.3 | 5.1 | 5.4 | 10.1 | |

**No rate was held, so the peak goodput is not shown to have risen.** The floor had no late second of `GET`s, so none was held beside it either.
The new build was better in all three pairs, but the host also withheld less from it in each. Its third run had 7.0 s withheld and a lower p99 than the old one's with 4.0.

Earlier that day, nearly the same code had 3 and 3 late windows at a million on the disk, with 3.2 and 2.1 s withheld. An earlier form had none at 1.5 million in RAM, with 1.4 s.

## What stands in the way

- **Below a million, late windows follow what the host withholds.** The floor loses less, but its generator has 11 threads and its runs are short. Measure next on a disk that is a device.
- **That is not the only limit.** With 7 generator threads almost nothing was withheld, and 1.1 million still had three late windows, with single seconds of 45 and 22 ms. That run was not traced.
- **For pooled clients the freeze does matter.** Its second had a p99 of 23 to 42 ms in all four runs, on slots that had not moved. In a trace at 550,000, two or three nodes were behind for 0.3 to 0.9 s, from when clients timed out.
  Our guess was that the heirs get a quarter of a second's backlog at once, and have little room to work it off. [A later trace](backlog-of-a-freeze.md) bore that out.

## Wrong guesses

- That pinning each thread would show a large gain. It showed none.
- That smaller journals would keep the files within the disk's fast range. At 192 MiB each, two evenings at a million had 4 and 2 late windows against 3 and 3, and wrote 13% more.
- That a short time slice for the committing thread, or commits from the serving thread, would help. One sitting said so, and the next did not.

One sitting of variants was lost, since the host withheld 962 CPU seconds of it.
