# Which memory node is a partition's home

## The problem

A compute node's CPU goes mostly to system calls and TCP, and those are paid by the frame, not by the verb.
Workers own runs of partitions, and release 0.1.0 dealt each run round up to eight memory
nodes, so every turn of a worker sent several nearly empty frames.

## The options

| | Stripes of eight (format 1) | One run a memory node (format 2) |
|---|---|---|
| Homes of a worker, with 16 workers and 4 memory nodes | 4 | 1 or 2, plus those of stray partitions |
| Frames a request (8 + 4 nodes, 400,000 a second, busy machine, one run) | 0.177 | 0.127 |
| Evening at 1 million: GET p50 at the peak, ms | 0.84, 0.91, 0.83 | 0.67, 0.72, 0.67 |
| Late requests | 730,000, 470,000, 604,000 | 213,000, 319,000, 136,000 |
| Late seconds of 45; with doubled limits | 16, 13, 20; 3, 2, 8 | 10, 18, 7; 1, 1, 0 |
| A frozen node's keys are back after, s | 0.89, 0.84, 0.94 | 0.92, 0.95, 1.01 |
| Saturated, 12 + 4 cores, millions a second | 2.86, 2.52, 2.50, 2.83 | 2.49, 2.47, 3.55, 3.14 |
| Saturated, 13 + 3 cores | 2.72, 3.06, 3.15, 3.31 | 3.03, 2.55, 3.32, 3.50 |
| Unpipelined, 14 + 2 cores, thousands | 597, 552, 729, 641 | 630, 680, 641, 699 |

The timed rows are alternating runs on an otherwise idle 32-core virtual machine. The loser needs no patch: pools of format 1 still
use it.

## The choice

One run a memory node. Latency below saturation is better by more than the runs' spread. **We had expected a gain at saturation too, and
there is none to be seen**: a saturated node's frames are full either way.

It costs two things. The heirs of a failed node all read from the same one or two memory nodes, which added about 60 ms to a
freeze. And a memory node's outage now stops a few workers wholly, where it used to stop a part of many; the same keys wait.

Stripes were chosen at first so that a worker's traffic would have several links. But a worker is one thread, and one link
carries more than it can use.

Homes are fixed for the life of a pool, since moving one would copy values. So old pools keep their stripes, and the superblock's
version says which rule applies.
