# Scaling to 400 million keys and 1,000 nodes

## The problem

Our first eight requests for machines were refused, so the work began on one shared machine, which could show wrong
answers and wasted work but not speed. Then a request for four machines was granted, and that cluster could be grown.
We had it for an hour. Later we had three more clusters, all with one copy, and then two more with [two copies](#two-copies). [Their last
figures](figures-at-scale.md) have a page; this is how they came about. Every comparison is of single runs.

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
  three were still the busiest. That led to [outposts](#outposts).

### A fleet that never settled

24 nodes at 1,000 requests a second each moved 430 partitions a second, for as long as we watched. At half the rate they
were still. Each had 683 partitions with a mean rate near one a second, and a report shows any rate under one as zero.
So a worker's load seemed to jump by 683. The planner now counts such partitions as one a second.

| | Moves a second | Pool bytes a request | Busiest node over the mean |
|---|---|---|---|
| Before | 433 | 5,291 | 1.2 |
| After, with more cleaning | 23 | 2,420 | 1.3 |

The price is that a light load is balanced more by count: after a join the busiest node stayed over 1.25 times the mean
for 22 s, against 8 s. When traffic stopped for a few seconds the fleet also rebalanced by count, and
then back again, at up to 1,000 moves a second. The last loads now stand for a minute.

### Two false alarms, and one real failure

Twice the check across generators reported wrong answers, by 2 to 9 ms more than the 50 ms that it allows for clocks.
The first time, we measured the clocks against one node's `TIME`: they were 61 ms apart, and the check passed from 60 ms.
We set them, and twenty minutes later it happened again. The machines were gone by then, but the record itself has a
value being read 47.5 ms before it was sent, on a network where a write and a read take several more. That check passed
from 52 ms. Each generator's own exact check was clean both times.

Reading all keys back with 48 generators failed twice. We first blamed the 72 nodes that were joining at the time, but it
failed again without them. Of the 25 partitions with the most trouble, 17 had one home. A
closed loop sends its whole window to wherever the queue is longest, and a move's polls wait in the same queue as
clients' reads. A worker now keeps only [a window of reads](read-window.md) at each memory node. With that, 56 generators read
all 400 million keys with no failure and no takeover. That was on faster machines, where the old build's flood was not
repeated, and no nodes were joining.

## Outposts

At 1,000 workers, the three memory nodes that keep the board were the busiest. We had thought that spreading it needed a
new format, but every member already has room for a board and a plan log.

| Option | |
|---|---|
| Slower polls, and beats in turn | Done before. The load still grows with the fleet. |
| More keepers | Not built. Claims and elections would meet on more members, and 0.1.0 would not look there. |
| A copy for each 64 workers that decides nothing (kept) | Workers fall back to the keepers, so an old planner needs no special case. |

Four smaller changes went in with it: joiners leap through the board, watchers move on round the ring, heirs are chosen
nearby, and the sweep after a takeover is slow. They were measured together, with 1,000 processes and 40 million keys, on
one cluster within ten minutes:

| | Before (`22fa644`) | After (`32d18aa`) | And homes as runs |
|---|---|---|---|
| 500 joiners had cells after | 1.95 s | 0.97 s | 0.94 s |
| Segments that the keepers sent again, in the join's first second | 2,543 | 648 | 797 |
| The longest wait in the join | 1.01 s | 0.30 s | 0.33 s |
| One killed node's partitions were served after | 0.59 to 0.70 s | 0.40 to 0.45 s | 0.38 to 0.43 s |
| Those of 500 | 1.05 s | 0.88 s, with the planner among them | 0.70 s, the same |
| Pool bytes a request in the next 7 s | 3,213 | 1,352 | 1,173 |
| Live workers found dead | 1 | 0 | 0 |
| An idle node's frames a second | 274 | 269 | 89 |

The old build did far better here than its 1.9 and 3.2 s on the first cluster, which had ten times the keys. So most of the
gap between those figures and today's is probably the machines', not ours. The keepers' machines were no less busy than before.

Three faults were found before it landed:

- Joiners leapt up to half the board's length past the last worker. A planner of 0.1.0 reads only 64 cells past, and would
  never have seen them. Short leaps are enough: each of 1,000 joiners reads 260 KB, against 880 KB without leaps. A rolling
  upgrade of 160 workers, with the planner last, then had no takeover.
- A verdict waits 0.6 s for an outpost that is down. The dead worker's last report said that all was well, so the planner
  thought itself cut off and resigned after 0.7 s. So did each successor, for ever. The simulator found it in one seed of
  3,000. A planner now stays while a verdict is due.
- Only beats on a keeper run a worker's clock, so with one in five its 2 s vigil would have taken 8.

## The bytes of a join

The aim is 1.25 times, and we have 1.53. Two ideas failed. Both were tried on one machine, with the evening's keys and
requests for each partition.

**Not reading the zeros after the log.** We sounded the open segment for its end, and read only that far. A move cost
231 KB, against 238: replies already leave out trailing zeros. It had landed unmeasured, and was taken out. What stayed is
that an heir fences the ending that it has already read, which saves two round trips.

**Loading index pages after the move,** with a tenth of the traffic (`experiments/paced-pages.patch`):

| 4 nodes join 4 | Worst second | Moves took | Extra bytes while they ran |
|---|---|---|---|
| Pages first (kept) | 1.50 times | 7 s | 22 MB |
| Pages later | 1.73 times | 3 s | 15 MB |

The planner does not see the misses that follow, so it moves faster. Spread over 8 s, those bytes would still be about 1.4
times the evening's traffic, and the pages are then yet to be read. A third of a move is the open segment's records, which
have no footer yet. Smaller segments would shrink that, and were not tried.

## The last runs with one copy

Commit `9f51ac4` ran the evening on 64 memory, 96 compute and 56 load machines of 3 cores. Its generators kept writes apart from reads and
gathered requests for 4 ms, and the pool was only 85% used, so cleaning was light. Figures marked † are from builds before `22fa644`.

| | |
|---|---|
| Peak | 2.2 million a second for 55 s. None of 185 million requests failed or was wrong, and a later pass found all 400 million keys intact. |
| `GET` p50 and p99 at 24, 48 and 96 nodes | 10 and 29 ms; 8 and 34; 9 and 35 |
| Verbs a read; pool bytes and frames a request, at 96 | 0.32; 421 B and 0.25 |
| Pool bytes a request in a join's worst second | 1.9 times for 24 joiners, and 1.53 for 48 |
| The longest wait: a kill, a freeze, a memory node's restart, half the fleet killed | 0.65, 1.1, 2.1 and 1.7 s |
| Saturated, 24 and 96 nodes† | 2.51 and 8.66 million a second, in 10 ms batches: 86% |
| A killed node's partitions were served, at 24, 96, 384 and 1,000 processes | After 0.51, 0.53, 0.56 and 0.52 s |
| The median node's frames a second once traffic had ended, at those sizes | 474, 239, 143 and 110 |

## Two copies

Three rehearsals had 40 million keys on 12 memory, 10 compute and 5 load machines of 3 cores, at up to 220,000 requests a second. They found what follows.

### Every pair of memory nodes shared a partition

On paper, a node shares segments with its two neighbours in the ring, and seats with four. To see what really happens we had `status` count the
pairs that some partition uses both of. After loading and overwriting, that was all 66. A segment that did not fit its usual pair went to
the emptiest node anywhere, and survivors keep a pair for good.

| Where a segment may go | Pairs in use, of 66 |
|---|---|
| To the seats only (not built) | 24. But a lost node's data would have to fit on its neighbours, at 150% of their share. |
| To the emptiest node | 66 |
| The nearest first, and a far node whenever the near ones have no free segment | 64: in a flood every node runs out now and then |
| To the seats and one node on each side; further only after 300 ms in which cleaning found nothing (kept) | 47, where those five allow 48 |

Fixed groups of nodes were not built, because seats straddle any boundary and are part of the format. The census of free space now also covers only
nearby nodes; it had read 512 headers of every member. A node that is added, or much larger, is near to all, since its room would otherwise go unused.

### A read waited 15 ms for news that had come

On one idle machine, the p99 of `GET` was 15.6 ms in nearly every second, and that of `SET` 2 ms. On the rehearsal's idle cluster, a quarter of single
reads took over 20 ms against a median of 7. The task that releases confirmed reads waited for news before its first look, so it missed a confirmation that
came in the same turn as the read's data. Under load the next news is never far off, and the evening's p99 did not change (38 and 36 ms).

### Repair took nine minutes, or for ever

| Repair's cycles | Rate for the whole pool, at 200,000 to 220,000 requests a second |
|---|---|
| One at a time, of 10 segments, then twice as long a rest | 15 MB/s, with or without load |
| Four at a time, of 32 segments, then as long a rest | 60 to 100 MB/s when idle, and **nothing** under load |
| That, ranked above cleaning (kept) | 30 MB/s: 8.6 GiB in 354 s |

A cycle takes a dozen round trips whatever it copies. Under load some cleaning is always due, and it outranked repair both among partitions and
among a partition's victims; we changed both together. Idle workers were also 35 to 90% busy during a repair, because each went through all its segments every 5 ms.

### Two collapses

Twice our script called `repair --lost` before the machine was gone, so a drain began and its node then died. When five of eight nodes left in that state,
handovers timed out, the three receivers marked their partitions, and 46,000 and 77,000 requests failed. With the node declared lost, and a newer planner, none failed and the longest
wait was 2.8 s. We did not find which of the two mattered, nor what the stalled requests waited for: links were nearly idle.

With 15,000 writes in flight for each node at a full pool, the planner made 540 moves a second and writes fell to 96,000 a second. With 8,000 they
ran at 277,000. The script then kept 3,000.

### A third false alarm

The check across generators reported three wrong keys, each by under 1 ms. Their clocks were measured at 56 ms apart, against the 50 ms allowed, and the
check passed from 51 ms. Each generator's own exact check was clean. Later runs set the clocks first.

### At full size

Commit `4624aed` ran on 116 memory, 96 compute and 40 load machines for 36 minutes. We had planned one evening, and needed a second.

**The load did not finish.** Keys went in at 4.1 million a second, and overwrites at 1.4 million once cleaning ran. At 1.5 times the data, with the pool 92% used,
some puts had been refused for 30 s. Our explanation is the closed loop: its 288,000 writes gather at the slowest node, which took 15,000 a second. The script
now keeps 60,000 in flight, which has not been run at this size. We have not excluded that keeping segments near their seats made it worse: one memory
machine lagged throughout and stayed 72% full, so its neighbours took its share.

| | First evening | Second |
|---|---|---|
| Generators | 40, with two threads; the first also ran `status` and `repair` | 38, with one thread; the two slowest machines left out |
| Wrong answers | 0 of 948 million | 0 of 948 million |
| Failed at the peak | 425,000; two generators had 402,000 of the run's failures | 0 |
| `GET` p99 at the peak, in the median quiet second | 1.8 s | 0.42 s |
| The generators' own p99s | 0.12 to 11 s | 0.10 to 2.2 s |
| Moves in the 275 s after the loss | 30,300, which a fault in the sampling may overstate | 4,800 |
| Repair | 243 s, all at the peak; the last 5% took 90 s | 158 s, mostly after the peak |
| Failed as 70 nodes left | 8,900 | 307,000 |

Packets at the load machines were the first limit again. A second thread doubles the connections, and halves what each packet carries.

In the second evening our script looked for the dead node by its place in a list that omits lost ones, and never began the repair. So the peak ran for four minutes
with that node dead and undeclared. We began the repair by hand, and it overlapped the leave.

The benchmark had a fault of its own. A node that first answered `INFO` in mid-run had its whole life counted in that second, so we used no pool figure from
a span with such a second.

### What is left with two copies

- **A leave does not slow down for receivers that cannot keep up.** They mark partitions, heirs try and decline them, handovers time out, and leavers run out of time.
  It went badly in all five evenings, and requests failed in four.
- A lost node's data has two or three owners, so the limit since put on a busy worker's repair would more than double its time here. That has not been run.
- A join reads 1.5 to 1.6 times the pool's bytes, as it did with one copy.
- With ten processes to a machine, heirs take partitions from live nodes, probably ones that are short of CPU.
- On like machines, Valkey answers over three times as many requests. Half of Tenure's machines serve no client, and the rest ran one thread each.

## What was left with one copy

- With half the fleet dead at the peak, the longest wait was 5.9 s on the first cluster. With a machine for each node it has
  since been 1.7 s (1.3 and 2.3 s with 40 million keys), and 7.0 s with two nodes to a machine. The takeovers were over in 2 s each time. The rest is a
  queue at saturated survivors, which [the planner made worse](floods.md#half-the-fleet-dies-and-the-rest-are-saturated).
- In an evening with 40 million keys, requests waited up to 3.3 s with no event under way. One compute machine's packet
  rate halved in those seconds, with retransmissions, and no node logged anything. We did not find the cause.
- One put of 56 million got `OOM` while 40 million keys were loaded and overwritten at `32d18aa`. Cleaning has changed since,
  and two loads of 400 million had none, but they overwrote less.
