# Scaling to 400 million keys and 1,000 nodes

## The problem

Our first eight requests for machines were refused, so the work began on one shared machine, which could show wrong
answers and wasted work but not speed. Then a request for four machines was granted, and that cluster could be grown.
We had it for an hour. `docs/scale.md` has the last figures; this is how they came about. Every comparison is of single
runs.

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

## A thousand processes on one machine

With the default lease they collapsed: 171,689 of 540,000 requests failed, though no answer was wrong. Healthy nodes kept
deciding that they had been replaced, and closed their clients' connections. We had blamed false verdicts, but it also
happened while the planner had convicted nobody. The first 60 cases were all among the 24 nodes that had reused a
predecessor's address. A peer that dialled the dead node reached the new one, and told it every second that it had been
replaced. It believed that whenever its own plan was 200 ms late. The news now goes by address, and a node whose beats
are landing ignores it.

Reading the code found more ways for overload to feed itself. They were changed together, and not measured apart:

- A stuck partition made its worker probe every memory node. It now probes those that owe it an answer.
- A slow new connection counted as a cut, for joiners and for a new planner.
- A move polled every millisecond, however late its partner was.
- A starved worker looks frozen. One that has lately come back from a silence now gets 1.5 s.
- Three memory nodes took every beat and up to 40 polls a second from each worker. Above 256 workers they now take beats
  in turn, and ten polls. Slower polls alone had shown no gain (`experiments/slower-polls.patch`), but that was on a
  machine with no idle core.

## On real machines

**The rehearsal** had 40 million keys, four pool machines, and 2, 5 and 10 compute nodes at up to 220,000 requests a
second. None of 23 million answers was wrong, and every key was read back. Two nodes could not carry its opening rate.
Our script missed its start time twice, so it ended up beside the first full evening instead of before it.

**Packets were the limit, not bytes.** Loading ran at 1.0 million writes a second, with the generators' machines busy in
their tunnels: each reply released one request, in a packet of its own. With the window refilled in halves, and twice the
generators, it ran at 4.5 million.

**The benchmark misjudged outages.** It counted any wait over 50 ms as part of one, and the usual p99 was 55 ms, so a
takeover of 1 s was reported as 6 s. The threshold now follows the latency just before the fault.

**A takeover is a chain of round trips,** and at the peak each took 10 to 20 ms. The heir now reads the log while it
claims the lease and the root. The last partition of a killed node was served after 1.01 and 1.34 s before that, and
after 0.64 to 1.04 s in six kills since. Halving the longest log would gain more, but at the price of more checkpoints in
every workload, and was not tried.

### A thousand processes

| | First run | After the changes below | With 34 more compute and 16 more load machines |
|---|---|---|---|
| Verdicts for 500 killed | 711 | 499, and the planner's | the same |
| Their partitions were served after | 3.6 s | 2.8 s | 3.2 s |
| One killed node's | 2.0 s | 3.2 s | 1.9 s |
| Moves a second as 500 joined | 50 to 440 | about 900 | about 800 |
| The longest wait | 6.0 s | 4.5 s | 5.05 s |

- 211 killed workers had a beat in flight at their verdict, came back to life, and had to be convicted again.
- Every move took over 0.4 s on that network, so the limit on moves under way sank to 32 for 1,000 workers. It is now at
  least one a worker.
- The three memory nodes that keep the board shared their machines with three others, which we moved away.
- The third run also read logs ahead. More machines took the median latency from 26 to 15 ms and did little else. The
  three were still the busiest. Spreading the board over more memory nodes is the next step, and changes the pool's format.

### A fleet that never settled

24 nodes at 1,000 requests a second each moved 430 partitions a second, for as long as we watched. At half the rate they
were still. Each had 683 partitions with a mean rate near one a second, and a report shows any rate under one as zero.
So a worker's load seemed to jump by 683. The planner now counts such partitions as one a second.

| | Moves a second | Pool bytes a request | Busiest node over the mean |
|---|---|---|---|
| Before | 433 | 5,291 | 1.2 |
| After, with more cleaning | 23 | 2,420 | 1.3 |

The price is that a light load is balanced more by count: after a join the busiest node stayed over 1.25 times the mean
for 22 s, against 8 s. A related waste remains. When traffic stops for a few seconds the fleet rebalances by count, and
then back again, at up to 1,000 moves a second.

### Two false alarms, and one real failure

Twice the check across generators reported wrong answers, by 2 to 9 ms more than the 50 ms that it allows for clocks.
The first time, we measured the clocks against one node's `TIME`: they were 61 ms apart, and the check passed from 60 ms.
We set them, and twenty minutes later it happened again. The machines were gone by then, but the record itself has a
value being read 47.5 ms before it was sent, on a network where a write and a read take several more. That check passed
from 52 ms. Each generator's own exact check was clean both times.

Reading all keys back with 48 generators failed twice. We first blamed the 72 nodes that were joining at the time, but it
failed again without them. Of the 25 partitions with the most trouble, 17 had one home. A
closed loop sends its whole window to wherever the queue is longest, and a move's polls wait in the same queue as
clients' reads. We read the keys with 12 generators instead, which avoids the fault and does not fix it. A bound on the
reads that a worker has waiting at one memory node, and another lane for moves, are what to try.
