# A rehearsal for the second run at full size

[The run itself](second-run-at-full-size.md) came later.

## The question

[The first run](where-the-time-goes.md) failed 2.6% of its requests. Planned heirs, bridges, shared links, faster moves and [steadier relays](hot-keys.md#relays-on-slow-machines) have landed since, and none has run on separate machines.

1. Do two doublings, a kill, a freeze, a lost zone and the shrink now pass with no failed request, and no wait over 1 s?
2. If not, what is next in the way of the full size?
3. With both roles on every host and each host a zone, does Tenure reach Valkey's rate? On emulated links it reached 0.95.

One machine cannot say, since what went wrong came of slow and unequal machines and dear packets. The smallest cluster with the full size's load on each machine, three zones and two doublings has 24 servers and 24 load machines.
At that size no key is hot enough for relays, so one more key gets 60,000 of the peak's 500,000 requests a second.

## The run

It was **a quarter of full size**: 24 servers of 5 cores with both roles, in three zones, and 24 load machines of 3 cores. They were rented virtual machines (AMD EPYC), whose packets went through tunnels in user space.
Their hosts withheld 0.8 cores from the mean server, and up to 3.1. There were 100 million keys of 1 KB in 8,192 partitions, and the pool was 3.75 times the data, and 95% used. It all took 80 core-hours.

The build was b228c7e4, in effect. So it lacked that day's later changes to frames, to the door, and to batches that cross segments.
`scripts/hosts/run.py` ran `probe`, `start`, `load --overwrite 0.3`, `shrink` and `outage`, with `--zones 3 --pool-ratio 3.75 --rate 440000`. The outage's generators had `--threads 1 --connections 3 --hot-rate 60000 --hot-from 70s --hot-until 142s`.
Three connections give the hot key about as much room in flight as the full size's 96 clients have. Then the outage ran again on the same pool with `--rate 290000`, to tell want of capacity from other causes. **Each figure is from one run.**

**No answer was wrong, of 107 million. At the full rate requests still fail, and at either rate some wait over 1 s.**

| Peak | Failed before the freeze | From then to the zone's loss | At the peak without it | After the shrink | In all | Longest wait |
|---|---|---|---|---|---|---|
| 500,000 | 0 | 71 | 40,346 | 32,580 | **0.13%** of 56 million | over 10 s |
| 350,000 | 0 | 0 | 0 | 0 | **0** of 38 million | 3.3 s |
| 500,000 at 7efdb31b, with no hot key and half the partitions | 0 | 1,574 | 18.5 million | 2.8 million | 36% | over 10 s |

The last row is [the collapse](bugs/B581-takeovers-feed-themselves.md) that was fixed before the first run's second half. With that fix, the full size failed 2.6%.

## The table

Times are seconds after the event, at 500,000. Those at 350,000 are in brackets. The columns and limits are [as before](where-the-time-goes.md#the-table): cores are those of the mean server, of its five, until 90% had finished.

| Phase, and who finishes | Limit | Half | 90% | Last | Computing | Sending | Withheld | Idle | Disk busy | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|
| Load, 130 million writes: 24 generators | 72 | 208 | 211 | 212 | 0.71 | 0.48 + 1.13 | 0.81 | 1.71 | 43% | Slower machines: 0.8 and 1.5 cores were withheld, against 0.4. |
| 6 to 12: 6 joiners | 0.015 | 3 (3) | 4 (4) | 4 (4) | 0.26 | 0.26 + 0.85 | 0.67 | 2.75 | 17% | No tail. The fleet made 1,000 moves a second. |
| 12 to 24: 12 joiners | 0.033 | 3 (3) | 4 (3) | 4 (4) | 0.42 | 0.36 + 1.06 | 1.09 | 1.88 | 22% | No tail, at 1,200 a second. |
| A kill: 9 heirs | 0.007 | 0.7 (0.3) | 1.0 (0.9) | 1.0 (0.9) | 0.52 | 0.36 + 1.26 | 0.98 | 1.64 | 22% | More work: the last had the most moves, at 96 a second against 41 for the median heir. The median of 527 takeovers took 0.42 s. |
| A freeze: 8 heirs | 0.038 | 0.8 (0.5) | 1.7 (0.8) | 1.7 (0.8) | 0.49 | 0.36 + 1.28 | 0.95 | 1.69 | 21% | More work, on a slow core. |
| A zone is lost: 13 heirs | 0.038 | 2.1 (0.9) | 3.3 (2.4) | 3.5 (2.7) | 0.50 | 0.19 + 0.97 | 0.68 | 2.49 | 14% | Full threads, 97% busy: 2,768 takeovers, of 0.73 s in the median. The mean includes the 8 lost servers. |
| 24 to 6, with no fault: 18 leavers | 0.25 | 8 | 10 | 10 | 0.27 | 0.20 + 0.67 | 0.71 | 2.99 | 14% | No tail, at 630 moves a second. No request failed, but one waited 7.3 s. |
| 15 to 6, without the zone: 9 leavers | 0.11 | 10 (6) | 12 (7) | 12 (7) | 0.30 | 0.16 + 0.57 | 0.66 | 3.18 | 11% | No tail, at 460 a second. |
| The zone serves again: 8 memory nodes | 0.007 | 0.31 | 0.44 | 0.44 | 0.22 | 0.76 + 0.37 | 0.48 | 3.01 | 12% | A slower machine. |
| It has all its data in memory | 7.1 | 22 | 44 | 44 | 0.21 | 0.44 + 0.42 | 0.76 | 3.03 | 20% | A slower disk, 77% busy. |
| The quiet peak, for 10 s | | | | | 0.48 | 0.40 + 1.36 | 0.78 | 1.75 | 21% | Slower machines. The worst node's mean wait was 73 ms, and the median's 39. |

At 7efdb31b, on other such machines and with half the partitions, the load took 349 s, and the doublings' last joiners 17 and 18 s.

| Single requests, in ms, in the median second | Median | Slowest 1% | Longest |
|---|---|---|---|
| A bare round trip, on idle machines | 2.4 | 31 | 120 |
| **The limit:** a bare exchange of a `GET`'s size, at 440,000 a second | 4.2 | 76 | 252 |
| `GET` in the first doubling | 16 (22) | 161 (121) | 1,540 (508) |
| In the second | 26 (16) | 218 (106) | 1,065 (631) |
| At the quiet peak, with the hot key | **34** (36) | **146** (194) | 2,818 (1,008) |
| After the kill | 47 (35) | 200 (166) | 2,753 (983) |
| After the freeze | 53 (31) | 498 (210) | failed (3,244) |
| In the first 15 s without the zone | 243 (79) | 6,685 (336) | failed (3,277) |
| In the next 25 s | 155 (74) | 8,585 (342) | failed (938) |
| In the shrink without it, and after | 199 (85) | 7,225 (396) | failed (2,605) |

The longest waits include `SET`s. A request counts in the second in which it was due, so the quiet peak's longest was caught by the kill, and the failures after the freeze by the zone's loss.

## What it shows

**The relays held.** The hot key had 16 relays 0.2 s after it began, and kept them until the zone was lost. No node's mean wait at the quiet peak was twice the median's. There were 5 redirects for each 1,000 requests, against 48 at full size.
Ten halvings came in 27 s, which 24 addresses on 16 relays may well need. Nothing here ran the old relays, so the gain is [the simulator's](hot-keys.md#relays-on-slow-machines).

**What failed was mostly want of capacity.** Without the zone, the median thread was 93% busy at 36,000 requests a second. One at 100% kept its clients waiting 2.9 s, and held 829 partitions where the median node had 566.
After the shrink the median was 94% busy, and the worst wait was 5.1 s. With 30% less load the medians were 86 and 90%, and nothing failed.

## What stands in the way, in order

1. **One thread on each server.** The busiest threads were full while their machines had 1.7 to 2.4 idle cores. Two threads on each were not tried, and are the first thing to try at full size.
2. **A small fleet's threads are full at a low rate.** Six nodes with 1,400 partitions each were 82 to 90% busy at 11,000 requests a second. At the peak, with 400 each, they were 69% busy at 23,000.
   Some of that is misses: 0.72 reads of the pool for each `GET`, against 0.35. Each also served 20 to 30 slot maps a second. We have no profile, so a cost for each partition is only a guess.
3. **Live nodes are taken over** ([B675](bugs/B675-live-nodes-are-taken-over.md)). Each time costs hundreds of takeovers, and waits of about 2 s.
4. **A takeover takes 0.4 to 0.7 s behind its heir's clients,** and a zone's take 3 s. That alone is over the aim of 1 s. The generators also wait 2 s before they leave a frozen node's connection, which bounds what a freeze can show.
5. **Relief moves too much.** The 500,000 run made 37,800 moves, where its joins and leaves needed about 13,000. 6,800 came in the 10 s in which the load fell, and 1,160 in the quiet peak's 10 s.
6. **Relays go with their owner** ([B676](bugs/B676-relays-go-with-their-owner.md)).

Moves, the quiet peak, disks and the load machines were not in the way.

**For the next run:** the machines' clocks drift apart by 3 ms a minute. Set them before each step, or the check across generators reports orders that never happened.

## Beside Valkey

Two groups of eight of those servers each had twelve load machines. Tenure ran on one while Valkey 9.1 ran on the other, and then they changed places. There were 4 million keys of 1 KB, and `saturate` kept 32,000 requests in flight for 15 s.
Each Tenure host was a zone, with a memory node and two compute nodes. Each Valkey host had two primaries and two replicas, with `appendfsync always`.

| Group | Store | Thousand a second | `GET` p50 and p99, ms | A server's link, MB/s | Its idle and withheld cores |
|---|---|---|---|---|---|
| First | Tenure | 463 | 33, 827 | 123 | 1.4, 0.8 |
| | Valkey | 1,213 | 15, 142 | 195 | 1.4, 0.8 |
| Second | Tenure | 219 | 61, 1,100 | 65 | 1.3, 1.5 |
| | Valkey | 825 | 18, 373 | 129 | 1.4, 1.2 |

**Tenure reached 0.38 and 0.27 of Valkey's rate. The emulated 0.95 did not hold,** and the layout is no better than [the roles apart](separate-machines.md), at 0.42. So it does not go in the guide.
Links were not the limit this time, and Tenure's threads were only half busy. Under Tenure each group had a server with nearly three cores withheld, and Tenure had 114 and 245 takeovers with no fault.
A closed loop gathers at the slowest node, and a slow machine delays every partition with a copy on it. We think that is the cause, and did not trace it.

No request failed. The first group's load machines had clocks 60 and 67 ms apart by then, so the check across generators, which assumes 50 ms, reported wrong orders for both stores. With `--clock-skew 70ms` none was wrong.

**Not run:** pooled clients, gateways, a zone that is cut off, and anything twice. Only the keys that a run wrote were read back.
