# The control plane

## The problem

A killed node's keys must be back in 0.5 s. The lease wait takes 262 ms of that, which leaves about 200 ms to notice,
choose heirs and tell them. The only shared thing is a pool of byte arrays, and a worker's cost must not grow between
24 and 1,000 nodes.

## Decisions made on paper

These were chosen by arithmetic, and the losing sides were not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Evidence of death | A broken connection *and* one missed beat; else five | The connection alone revokes a beating node. Beats every 25 ms would be four times the synced writes. |
| Three copies of the board | Beat on all; the greatest generation and beat wins | One active copy with failover: workers that disagree on which is active evict one another. |
| Publishing | A log of deltas, polled at its tail | Rereading a plan of 1,000 workers on each change is tens of kilobytes a worker a change. A move's delta is at most 16 bytes and an 88-byte header. |
| Election | An append to that log | A separate planner word would not stop a deposed planner's appends, and needs its own poll. |
| The planner's own death | Everyone judges it, and the winner's first plan carries the verdict | Electing first and then counting silence is 500 + 500 + 262 ms. |
| Who paces moves | The planner | A receiver that paces itself leaves the giver polling for an offer for seconds. |

The balancer is tested apart from all that. On two million keys of Zipf 0.99, scattered afresh twenty times, from 4
workers on 128 partitions to 1,000 on 16,384, no worker with more than one partition passes 1.25 times the mean after
two passes. After each of ten evenings a worker averages at most six runs.

## What measuring changed

Most figures are from `experiments/control_times.py`, on a machine whose 32 cores were shared and whose load average
was 30 to 120. They show causes, not best cases. The present times are in `docs/internals/control-plane.md`.

**Frames cost more than bytes.** With 384 workers as threads and four memory nodes, the memory nodes were 70% busy at
idle and saturated in a join, with 40% of their profile in one kernel spin-lock routine. I had expected the
planner's scans of 16,384 partitions to limit it; its thread was 22% busy. Half the fleet joined in 8.6 s with moves
dealt round all pairs, and in 6.9 s once each pair's window was filled together, so that their polls share frames (96
workers: 2.9 s, then 1.6 s, the first also without a fleet-wide cap). Polling the plan every other tick while nothing
moves took an idle worker from 142 frames a second to 118.

**A window of a fair share is wrong for a crowded worker.** One cold start of 48 nodes was not balanced after 30 s.
It did not recur, so the cause is inferred: an early starter had most partitions, and gave away 42 at a time. A
giver's window now grows with what it has to give, and a first plan waits for arrivals to pause. Later cold starts
took 0.4 to 1.0 s.

**A frozen planner took its sibling threads' keys with it for 1.3 s**, because the new planner counted their silence
from zero. Followers now listen to them once the planner is late: 0.77 and 0.82 s. A third round, at 1.27 s, led to
starting that sooner, which has not been timed again.

**Moves collapsed under overload.** With 256 nodes on starved cores, moves older than a second stopped counting against
the windows, so more were added. Slow lease claims were also reported as unreachable homes, so load alone caused
takeovers. Now every move counts, the fleet's window shrinks while moves are slow, and only a home that gives no reply
for a second is unreachable. One run each:

| 256 nodes, load average 60 to 120 | Before | After |
|---|---|---|
| Offers that timed out | 450 | 6 |
| Handovers that ended as takeovers | 361 | 0 |
| Takeovers from a live owner | 14 | 0 |

It was still slow there: 10.8 s to join, 12.8 s to leave, 0.9 s for a kill and 1.8 s for a freeze. At a load average
of 54 the same fleet took 8.8 s, 3.3 s, 0.38 s and 1.4 s. Another run joined in 2.7 s and then ended in an exception of
the script at its first freeze; its message and logs were not kept, so a stall there is not ruled out. That machine
cannot say how much of this is the design's. [Separate machines](scale.md) later ran 1,000 processes.

**A rising load looked like a hot slot.** Slots' rates were instantaneous and the mean was smoothed, so the head of an
ordinary Zipf load got relays as traffic began. Both are now instantaneous, and a marginal slot must stay hot for
0.4 s.

## What will break first

[Outposts](../docs/internals/control-plane.md) have since relieved this, in pools of more than three memory nodes.
Without them, each of the three board members answers about 17 frames a second for every worker (10 beats, and 7 polls), so 17,000
at 1,000 workers, on top of its share of the data. Memory nodes on the test machine were 70% busy at about 14,000. Beating
on two members, or keeping the board on memory nodes that hold no data, would relieve that.

## The planner as built, at `ec2260f`

| Event | What the planner does |
|---|---|
| A worker joins | Gives it partitions once the fleet has not changed for 0.2 s. If the board is full the worker waits, and says so; `init` fixes the number of cells. |
| A worker leaves | Has it hand everything over. If nobody stays, or nothing has moved for 5 s, the leaver releases its partitions, and after 10 s it goes anyway. |
| A worker is unheard for 0.6 s, or 1 s if it was idle | Lists it as dead. After 3 s it frees the cell, unless seats name it or are out of reach. |
| A node loses a partition, or fails to receive one | Gives it none for 3 s, nor while its beats are far later than the best quarter's. |
| Every node's beats are late | Moves only leavers' partitions, for up to 30 s. |
| Its own worker falls silent | Is replaced: by that worker's heirs at once, or by anyone after 0.5 s. |

### Balancing

A partition's weight is its measured requests a second, plus a small constant that balances an idle fleet by count.
A worker's **share** is the mean load, leaving out any partition that is heavier than that along with its owner.

| Rule | Starts | Stops |
|---|---|---|
| A worker sheds load | above 1.14 shares | at 1.05 |
| A worker is fed | below 0.75 shares | at 0.92 |
| Small runs are merged into their neighbours | above three runs a worker, when nothing else has to move | where a load would leave 0.82 to 1.1 |

A worker is **strained** while it spends half of its time in turns of over 0.5 ms. Once some worker has been strained for a second
while the mean worker takes 100,000 requests a second, and until that falls below 70,000, a miss weighs three requests and a write four.
A node with hot keys then takes up to 1.5 times the mean number of requests, since they cost it less.

The planner balances every 200 ms, and at once when a worker's load surges. It ignores differences that sampling error
could explain. Partitions move in contiguous chunks from the ends of runs, which keeps slot maps short.
When traffic pauses, the last loads stand for a minute. When a quarter of the workers die under load, they stand for 30 s, because
saturated survivors report what they can serve and not what is asked of them.

Moves are limited by all of these:

| Limit | Value |
|---|---|
| Bytes that moves read | 15% of the fleet's pool traffic; at least 8 MB/s, and enough to finish in 8 s. Leavers are exempt. |
| Load that moves | 20% of the fleet's, each second; 40% from leavers |
| Moves under way | 8 to 256 a worker, by how many partitions it has to give; 32 to 512 in the fleet, fewer while they take over 0.4 s, but at least one a worker |
