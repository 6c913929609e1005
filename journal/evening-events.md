# What makes the evening late

At 700,000 requests a second, multiplexed, two to four windows of ten were late, though the fleet saturates at 2 million. The suspects were cold caches after a join, the election after the planner's death, and the backlog after a takeover.

## Sorting the late requests

The outside generator was changed to note which node answered each request. A `GET` of over 5 ms was counted as **common** if most nodes had one in the same 10 ms, and otherwise as one node's **own**.
These are single runs of `a1a5019` on 32 cores with no other work. The figures are percentages of the worst window, where 1 is the limit.

| Peak | Pool | Late windows | Common | Own | Longest wait, s |
|---|---|---|---|---|---|
| 700,000 | RAM | 0 | 0.3 | 0.2 | 0.29 |
| | Disk | 3 | 1.0 | 1.0 | 0.60 |
| | Disk, with 31 s of CPU withheld | 7 | 29 | 0.7 | 0.60 |
| 1,400,000 | RAM | 5 | 2.2 | 2.1 | 0.66 |
| | Disk | 9 | 52 | 3.4 | 0.52 |
| 350,000, pooled | Disk | 0 | 0.0 | 0.5 | 0.37 |

**Most of it is not the events.** It is reads that wait behind writes while the disk stalls, also in seconds with no event.
Cold caches were a wrong guess: in a doubling, pool bytes a request rose by 5% at most, and the moves ended within 1.9 to 3.7 s. So was the election: no run had one before the shrink.

## Slots that come back (M6)

The waits of 0.6 s are connections being retired. [A connection never serves a slot that it has redirected](refusals-are-final.md), so when the slot returns it withholds its replies for up to 0.4 s, and closes.
And the planner *preferred* that: it gave a leaver's partitions to their neighbours, which are where they had come from. So did the order of heirs.

| Option | Verdict |
|---|---|
| Lift a refusal after some seconds | No. That is the guess about clients which lost writes before. |
| The planner remembers former owners | Not built. An election would lose that, and after some evenings everybody has had everything. |
| **Each worker reports what its open connections have refused** | Chosen. It is 128 bits, and empty for gateways and the libraries that are exempt, whose slot maps stay as short as before. |

In the balancer's test, 20 evenings of 3 to 12 to 3 workers and 20 of 24 to 96 to 24 now return no partition, and end with at most four runs a worker.

With real processes, the shrink's longest wait was under 80 ms in the two evenings that were run with M6 and did not overload the pool, at 700,000 and 1,400,000. Each run's longest was then the client's own time-out at the freeze, 0.30 and 0.31 s.
**Neither held:** 7 and 8 windows were late, with 12 and 28 s of CPU withheld. At 700,000 the nodes' own share was at most 0.2% of any window. A third evening, of 1,400,000 on disk, was late in all ten.

## Not explained

- In both of those runs all nodes stalled for 0.15 to 0.2 s at second 32, three seconds after the frozen node woke. [The second hottest key moves then](following-the-load.md).
- That node gets most of its share back only 5 s after it wakes, before M6 too. Probably its one long pause counts as lateness until then.
- 96 nodes becoming 24 at 200,000 a second failed no request in two runs, but waited 1.2 and 2.5 s. Those waits were there before any node left: the memory nodes are short of CPU ([B123](bugs/B123-shrinking-waits-longer.md)).

## On a quiet host

The generator was changed again, to sort late requests into spells, beside each node's CPU time and the planner's log. These are single runs on 32 cores, each after 6 s of saturating writes. All but the third are of `65813d0e`.

| Peak | Pool | Late windows | Common | Own | What was late |
|---|---|---|---|---|---|
| 700,000 | Disk | 0 | 0.1 | 0.2 | |
| 400,000, pooled | Disk | 0 | 0.0 | 0.4 | The freeze's backlog was 0.3 |
| 1,100,000, on a slower host | Disk | 4 | 6.0 | 1.2 | Most nodes at once, for up to 45 ms, from second 20 to 28 |
| 1,400,000 | RAM | 5 | 0.3 | 1.6 | 176 short spells, mostly of one node, also with no event |

At 1,400,000 the kill during the join cost 0.6% of its window, and the freeze 0.4%. The window with no event at the peak had 1.2% all the same. So events take about half of the allowance, and the steady tail sets the limit.
**The stall at seconds 31 to 37 was not the woken node's return,** nor the guest's writeback: it came with CPU time that the host withheld, and not on a quiet one.

The woken node still gets most of its share only after 5 s, because its pause counts as lateness until then. That was left: its moves would otherwise fall in the freeze's own window.
Finding a freeze sooner would gain nothing either, since these clients ask for a map only when they time out, after 250 ms.

**In a doubling,** pool bytes a request rose by 17% at most in any second of one run at 1,400,000, and in one at 300,000 the moves ended within 4 s. With 100 million keys of 32 B, at 125,000 and 250,000 a second on separate machines,
bytes rose **1.9 times**, and balance took **22 and 10 s**. There the indexes that must move are many seconds of the pool's whole traffic, so no pace meets both aims.
