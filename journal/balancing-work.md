# Balancing requests, or work

## The problem

In a closed loop the slowest node sets the rate. [CPU time](05-cpu-per-request.md) does not show which that is: a node that keeps
up takes smaller batches, and is just as busy. Its count of turns does show it. Of 13 saturated nodes with equal requests, one
had 168,000 misses and 495 turns a second, and another 19,000 misses and 10,616 turns.

An earlier trial of counting a miss double had lost, in two runs. That was noise, and we had believed it.

## Options

All runs are the pipelined row of [performance.md](../docs/performance.md), on a machine that ran nothing else, in millions of requests a
second. A column is one round. The first three rounds had a fixed order, with requests first; the rest were shuffled. One run varies by 10%.

| Weight | Rounds of 10 s | Rounds of 7 s |
|---|---|---|
| Requests | 3.32, 3.57, 3.58, 3.22, 3.19, 3.62 | 3.29, 3.98, 2.83, 3.06, 3.20, 3.29, 2.91 |
| **A miss counts three, a write four** | 3.84, 3.90, 3.83, 3.51, 3.62, 3.46 | 3.43, 3.71, 3.79, 2.94, 3.60, 4.29, 3.50 |
| Requests, with a band of 1.03 to 1.06 shares | 3.71, 4.07, 4.08, 3.05, 3.15, 3.23 | |
| Both | 3.94, 3.92, 3.94 | |
| A price for each worker, from its pool bytes | | 3.47, 3.45, 3.30, 3.18, 3.73, 4.08, 3.46 |
| Requests, with huge pages (7 to 13 MiB more a node) | | 3.74, 3.59, 3.68, 3.08, 3.63, 2.95, 3.38 |

Weights won 10 rounds of 13, by 10% in the mean. The narrow band won its first three rounds and lost the next three.

Prices from pool bytes (`experiments/prices-from-pool-bytes.patch`) needed no new counter, and were built first. In four more rounds:

| Weight | |
|---|---|
| Requests | 3.25, 3.82, 3.82, 3.64 |
| Prices | 3.49, 3.56, 3.70, 3.47 |
| Prices, with pool bytes counting for more | 3.21, 3.43, 3.87, 3.56 |
| Prices, and 15% more for a worker with long turns | 3.45, 3.94, 3.80, 3.48 |

They gained 5% over eleven rounds, which is within the noise, and kept moving partitions: 4 to 15 a second in the short rounds,
against 0 to 3 for weights. Probably that is because checkpoints and cleaning make pool bytes uneven.

We expected weights to hurt unpipelined traffic, where sockets cost more than misses do. Three rounds said that they did not: 622, 632
and 692 thousand, against 660, 643 and 660. That was believed too soon.

## The choice

Weights, but only while some worker is strained. With them the node that has the hottest key takes 1.3 to 1.5 times the mean number
of requests, where the aim for a fleet with room is 1.25. A joiner's cold cache would also count against it.

That code, on and off, in ten shuffled rounds. The host withheld CPU time in most of them:

| | | | | | | | | | | |
|---|---|---|---|---|---|---|---|---|---|---|
| CPU seconds withheld | 6 | 7 | 13 | 31 | 33 | 102 | 149 | 185 | 437 | 718 |
| Off | 2.89 | 3.35 | 3.14 | 3.47 | 3.07 | 2.46 | 2.50 | 2.53 | 1.10 | 1.10 |
| On | 3.50 | 3.70 | 3.85 | 2.82 | 3.01 | 2.74 | 2.17 | 2.29 | 2.28 | 1.31 |

So it won the three quiet rounds and six of all ten. Fixed weights know nothing of a core that is slower than the rest.

The full comparison then put unpipelined traffic at 622, 719 and 554 thousand, against `baseline`'s 694, 807 and 635. In five shuffled
rounds the weights lost every time: 701, 700, 698, 660 and 632 thousand, against 757, 706, 707, 722 and 727. So they now also need
100,000 requests a second a worker, which unpipelined clients do not reach here (7f8695e). That threshold suits this machine. A weight for
each socket call would suit any, and was not built.

## What did not help: longer turns

If the nodes that keep up waste CPU on small batches, holding them back should spare the memory nodes and the generator. With
`experiments/paced-turns.patch` the variants take turns every 250 ms within one run, which brings the error down to 2%.

| Thousands a second | Requests as weights | Work as weights | Unpipelined |
|---|---|---|---|
| As it is | 2,891 | 3,279 | 608 |
| Compute nodes sleep out a turn of 150 µs | 2,926 | 3,156 | 604 |
| Of 400 µs | 2,868 | 3,302 | 610 |
| They spin instead | 2,871 | 3,277 | 600 |
| Memory nodes sleep out 100 µs | 2,732 | 3,308 | 607 |
| No polling | 2,767 | 3,340 | 602 |
| 2,048 requests a turn | 2,838 | 3,339 | 612 |

Each column is a run of its own. A quarter as many turns saved only 5% to 7% of the pipelined CPU time. So the cost is in each request,
and balance has little more to give. In a profile, about a quarter of a compute node's time is in loads that miss the processor's cache.
