# Scaling without the machines

## The problem

The plan was a rehearsal on about 160 rented cores, and then the full evening. Three requests for 20 to 38 machines
were refused for lack of capacity. So everything in `docs/scale.md` ran on one shared machine. It could show wrong
answers and wasted work, which are counts, but could say little of speed.

## Joiners cleaned a pool that was not full

When 48 nodes joined 48, pool bytes a request rose 2.3 and 2.5 times in two runs. We expected the moves' index reads to
be the cause, but the counters pointed at cleaning: 4,553 segments were freed in the five seconds after the join,
against 1,249 in the six before. Smaller join experiments had run with no cleaning, and had missed it.

A worker judges how full a memory node is from a sample of segment headers, and its first sample was 32. If a twentieth
of the segments are free, one such sample in five finds none. That joiner took the node for starved, and copied
segments that were up to 93% live.

| First sample | Pool traffic, 48 joining | 24 joining | Bytes written a byte put, in the 5 s after | Balanced after |
|---|---|---|---|---|
| 32 headers | 2.50 times | 3.65 times | 5.99 | 3.5 s |
| 512 headers (kept) | 1.17 times | 1.59 times | 2.18 | 5.0 s |

These are single runs of the same evening. Part of the gain is a loan repaid: with no burst, later seconds had more to
clean (693 B a request at the peak, against 634). The join's p99 did not improve, and the traffic ratio when 71 nodes
leave is still 4.0. The cause of neither was found; starting 48 processes on a machine with no idle core may explain
the first.

The other option was to ignore the estimate until 512 headers had accumulated. It was dropped unmeasured: memory nodes
that a worker seldom visits would have looked roomy for minutes, and drawn its writes.

## A thousand processes

| Run | Result |
|---|---|
| Default lease, 8 memory nodes, 50 requests a second a node | Collapse at a load average of 350: 374,263 of 1.39 million requests failed. None of 1.35 million answers was wrong. |
| 1 s lease, 16 memory nodes, 20 a second | 15 requests failed, and the longest wait for a write was 11 s. None wrong. |
| The same, on a later commit and a quieter machine | None failed, and the longest wait was 7.3 s. None wrong. |

An idle worker sends about 120 frames a second even with the longer lease. With 400 idle workers on four memory nodes,
the three that keep the board took 54 to 59% of a core each, and the fourth 23%. Half of one's profile was in `send`.

We guessed that polling was what to cut, and tried two things together (`experiments/slower-polls.patch`): fleets of
over 256 workers poll the plan less often, and a move whose partner is late polls every 16 ms. At 384 nodes, idle frames
fell from 125 to 120 a second, and the join took 17 s instead of 9. The machine's load differed between the two runs, so
the loss is uncertain, but there was no gain to keep.

What matters more is that overload feeds itself. The planner resigns if a home has not answered it for a second while
any one other owner has not complained, and among a thousand there always is one. Asking for a majority is the obvious
change. It was not made, because the only machine on which to judge it was the one that caused the trouble.
