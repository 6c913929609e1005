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
and a lower priority for compute nodes, gave no gain that stood out from the runs' noise, and were dropped. Without
polling before sleep, the peak's seconds were 4 to 17 ms, against 2 to 5 ms with it.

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

## What still misses

- The first seconds to break as the rate rises are those after a frozen node's takeover. Its backlog lands on a few
  heirs at the peak, and most late reads are theirs.
- With links capped at 1.3 times their mean traffic, the limits are missed before any join. The likely cause is that
  cleaning comes in bursts and shares the link with reads; traffic by the second varies by up to 1.4 times with no event.
  Pacing the cleaner's bytes was not tried.
