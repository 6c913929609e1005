# Making a join invisible

The aim is that no second of a join breaks the latency limits. At first every join did, even for keys that stayed where
they were. The present figures are in `docs/elasticity.md`.

## Why joins were late

I suspected the moves: cold caches, page loads, map encoding. It was none of them. Counting late reads by tenth of a
second and by node showed that the lateness began at the instant of the join and fell on all nodes equally. Logging
every long turn of a node's loop, with its CPU time, found the rest. One run each, on a quiet machine, at a peak of
600,000 requests a second:

| Build | Worst second's GET p99 as 8 nodes join |
|---|---|
| At first | 43 ms |
| Descriptor tables grown at start | 15 to 22 ms |
| Memory nodes on four cores of their own | 8 ms; 16 ms without polling |
| The benchmark starts nodes without forking | 1.2 ms, and 3.6 ms in the next second |
| Load moves at 20% a second, not 40% | 1.2 ms, and 1.7 ms in the next second |

Most runs in the middle three rows also had a short scheduler slice (below).

**The descriptor table.** Three memory nodes each had a turn of 22 to 34 ms at the same moment, with almost no CPU
time and no wait for a core. Linux waits for a grace period when it doubles the descriptor table of a process with
threads, and all memory nodes gain connections together. Every process now grows its table while it has one thread,
and those turns have not recurred.

**The benchmark's own fork.** It set the parent-death signal in `pre_exec`, which makes Rust fork, and a fork stalls all
threads of a generator that holds a large history. My first fix, through `setpriv`, still forked, because Rust also does
that when the environment is cleared and the program is found by `PATH`. I lost a round of measurements by not checking
with `strace`.

**Scheduling.** At the peak 19 processes share 16 cores. Slices of 100 to 500 µs (`sched_setattr`) in place of 2.8 ms,
and a lower priority for compute nodes, gave no gain that stood out from the runs' noise, and were dropped. A second
trial (`experiments/scheduler-slice.patch`; 16 nodes, 700,000 requests a second) agreed: GET p99 was 3.8 and 3.9 ms by
default, and 4.4 and 3.9 ms with 100 µs.
Without polling before sleep, the peak's seconds were 4 to 17 ms, against 2 to 5 ms with it.

**Larger client batches** did not rescue higher rates. Before memory nodes had their own cores, 15 nodes at a million
requests a second had seconds of 41 to 778 ms with the default client, and 5 to 22 ms with four threads and 400 µs.

## What each idea buys

Eight nodes join eight at 200,000 requests a second, with 2 million keys and no cleaning. Two runs each, on a busy
machine, so only counts are given. The variants are in `experiments/join-variants.patch`, and load moved at 40% a second
unless stated.

```sh
tenure bench steady --rate 200k --compute 8 --warmup 6s --duration 9s --overwrite 0 --pool-ratio 3 --events "4s join 8"
```

| Variant | Verbs a read, whole run | Pool bytes a request, after | Worst second's pool traffic | Balanced after |
|---|---|---|---|---|
| Warming by demand | 0.558, 0.561 | 570, 580 | 1.06, 1.04 | 1.5, 1.0 s |
| The same at 20% a second (today's) | 0.572, 0.577 | 580, 570 | 1.03, 1.03 | 2.25, 2.25 s |
| Warming from the giver | 0.556, 0.558 | 580, 570 | 1.04, 1.05 | 1.0, 1.0 s |
| Cold: no index pages preloaded | 0.559, 0.563 | 580, 580 | 1.05, 1.04 | 1.25, 1.0 s |
| Unpaced | 0.547, 0.550 | 570, 570 | 1.05, 1.07 | 0.25, 0.5 s |
| Shortcuts and values, no pages (DINOMO's cache) | 0.642, 0.646 | 650, 620 | 1.09, 1.07 | 1.0, 1.25 s |
| Values only | 0.730, 0.730 | 680, 670 | 1.08, 1.07 | 1.25, 1.25 s |

**Warming from the giver** was given its best case: the giver's hottest values reached the receiver through shared
memory, for nothing. It saved half a percent of the verbs. A cache of this size refills in a fraction of a second, and
each value costs one read either way. It was dropped, with the cache's method for ranking values. A cache of gigabytes
might decide otherwise; that was not measured.

**Preloading pages** buys almost nothing here, for the same reason.

**Pacing** does not show in traffic by the second, but does in latency. On the quiet machine at 400,000 requests a
second, a cold, unpaced join had a second of 8.0 ms and moved keys waited up to 20 ms. Paced and preloaded, those were
1.8 ms and 8 ms.

## Cleaning in bursts

Pool traffic rose to 1.5 times in a join, and with links capped at 1.3 times the mean, GET p99 was hundreds of
milliseconds before any join. I expected the moves' reads. But by the second, through an evening at 200,000 requests a
second, the bytes followed the count of segments cleaned: 70 to 1,660, around a mean of about 600 at the peak.

A worker's bar for victims follows its own estimate of free space, from 512 sampled headers. An error of one deviation
moves the bar by 9% of a segment, which makes many segments worth cleaning at once. A partition that moves meets a new
estimate, so a join draws that lottery for half of all partitions.

Now a partition reclaims at most 1.2 times what it has logged, unless space is tight or a victim is three times better
than the bar. That needs no history, so it holds across a move. A worker also runs one cycle at a time unless it falls
behind. On a busy machine, one evening each:

| Pool traffic, over the seconds before | 4 join | 8 join | One freezes | Written for each byte put |
|---|---|---|---|---|
| Unpaced | 1.55 | 1.93 | 1.53 | 1.96 |
| Paced | 1.03 | 1.20 | 1.08 | 1.85 |

Cleaning still swings between nothing and its full allowance as the estimate wanders, so a join that follows a lull can
show more than 1.25. A larger sample was not tried.

**The cap itself** gave each busy connection an equal share. Requests need about 60% of such a link, so they starved
whenever bulk connections were as many. It now serves the shortest backlog first. The two changes were measured only
together, on a quiet machine (500,000 keys, 200,000 requests a second, 240 Mbit/s, 8 nodes join 8):

| | Mean traffic, Mbit/s | Late seconds of 10 | Worst second's GET p99 |
|---|---|---|---|
| Before | 183 | 8 | 1,180 ms |
| After | 177 | 0 | 1.0 ms |

With 2 million keys the join held too, but the seconds just after the benchmark's overwriting did not. My first cap for that
run, 355 Mbit/s, came from a higher rate's traffic and was only 1.2 times the mean.

## Following a new hot set

With 16 nodes, the most popular key is a whole node's share. When it changes, its new owner has twice the mean until it
has given everything else away, and a second averages 1.25 only if that takes a quarter of a second. The worst second was 1.63.

Loads were a running mean over a second, sampled and balanced every 200 ms, and a worker gave four partitions at a time.
Now a partition whose rate doubles is reported at its new rate at the next 100 ms beat, the planner balances at once, and
eight move at a time. Seconds above 1.25 fell from 10 in 30 (on a busy machine) to 3 and 4, and the worst to 1.43.
Moving load faster than 20% a second would shorten the rest, but cost latency in joins (above).

**The balancer never rested** when an even load could not be divided evenly, as with 16 partitions on 5 nodes: 5 moves in
8 s at 2,000 requests a second. The node with four is always over its limit, and sampling error made some move look like a
gain. A move must now gain more than four deviations of that error, and more than the reports' rounding.
The same run then made 3 moves in its first second, and none in the next 11.

## Keys that did not move

Their p99 was 1.35 times a quiet run's in a join, 1.6 in a leave, and 14 when half the fleet was killed. It is now 1.03 to
1.18, 1.16 to 1.57, and 1.33 to 1.43. Not all of that is the product's: cleaning is paced and busy nodes take short turns on
a core, but the runs also have a core for each node, and compare a shrunken fleet with a quiet one of its new size.

After a leave I looked for long steps on the survivors, by timing each poll of each task in CPU time. None reached 0.9 ms,
and those of cycles stayed under 0.5 ms. What is left after a mass kill is the backlog, which clients pipeline on the same
connections as the other keys. Nothing was tried against that.

## Thousands of clients fetching the map

`experiments/map_storm.py bench-results/node-logs` had 5,000 clients fetch the map together once a second, from 16 nodes at
200,000 requests a second. A round took the script 150 to 190 ms, and GET p99 stayed at 0.7 to 0.8 ms. That was on 0.1.0
with the short scheduler slice, and has not been repeated without it.
