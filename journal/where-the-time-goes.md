# Where the time goes at full size

This is the first run. [A rehearsal](rehearsal.md) and [the second run](second-run-at-full-size.md) have the table after the fixes that it led to.

## The question

With 400 million keys of 1 KB on two copies, at 2 million requests a second, from 24 nodes to 96 and back, and with a kill, a freeze and a lost zone at the peak:
how far is each phase from what the same machines do with no store, what are they doing meanwhile, and why are the last ones last? And how often, and for how long, do such machines stall?

One machine cannot say: the pool is 1.2 TB, and packets between machines cost many times what they do inside one.
The smallest cluster that holds the pool and gives each node a core has 96 servers with both roles. A rehearsal at a quarter of the size, with the same load on each machine, comes first, and sizes the load machines.

## The run

It was **full size**: 96 servers of 5 cores, each with a memory node of 11.8 GiB and a compute node, in three zones; 96 load machines of 3 cores, each with one multiplexed generator; and one machine for `status`.
They were rented virtual machines (AMD EPYC), whose packets went through tunnels in user space. Their hosts withheld 0.1 to 2.8 cores from a server, and 0.7 in the median. Cores differed in speed by three times.

`scripts/hosts/run.py` ran `probe`, `start`, `load --overwrite 0.3`, `shrink` and `outage`, with `--zones 3 --status-every 210 --bench-flags="--threads 1"`. Cleaning was running. `report.py` prints the tables that these figures come from.
**Each figure is from one run.** The outage ran twice on one pool: at 7efdb31b, and then with only [B581's fix](bugs/B581-takeovers-feed-themselves.md) in the compute nodes.
Two generators missed the start of the second, so its peak was 1.96 million, and they were merged as empty parts. The load and the shrink from 96 are of 7efdb31b.

**No answer was wrong, of 503 million. The run is far from its aims,** which are no failure and no wait over 1 s.

| Failed requests | Before any fault | After the kill and the freeze | Without the zone | After the peak | In all |
|---|---|---|---|---|---|
| 7efdb31b, of 235 million | 147,000 | 702,000 | 17.1 million | 1,100 | **7.6%** |
| With the fix, of 230 million | 145,000 | 606,000 | 5.3 million | 8,300 | **2.6%** |

Nearly all had no answer in 10 s. Without the zone, 7efdb31b fell to 560,000 a second, and took 20 s to recover. With the fix it recovered in 3 s, and then answered 1.77 million.

## The table

Times are seconds after the event, with the fix, and those of 7efdb31b are in brackets. Cores are those of the mean server, of its five, until 90% had finished.
*Computing* is the nodes' user time. *Sending* is their time in the kernel, which includes their disk calls, and then the tunnel's. Recording took another 0.14.

| Phase, and who finishes | Limit | Half | 90% | Last | Computing | Sending | Withheld | Idle | Disk busy | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|
| Load, 520 million writes: 96 generators | 95 | 522 | 533 | 583 | 0.54 | 0.43 + 1.33 | 0.75 | 1.79 | 27% | Slower machines: 1.3 and 1.6 of their 3 cores were withheld, against 0.35. |
| 24 to 48: 24 joiners | 0.04 | 13 (11) | 24 (over 34) | 26 (over 34) | 0.31 | 0.28 + 1.02 | 0.80 | 2.41 | 22% | Waiting for moves, of which the fleet made 390 a second. Their machines were ordinary. |
| 48 to 96: 48 joiners | 0.06 | 11 (18) | 22 (over 41) | over 41 | 0.51 | 0.41 + 1.38 | 0.78 | 1.75 | 21% | The same, at 470 a second. Moves almost ceased as the peak came, before they had their share. |
| A kill: 22 heirs | 0.008 | 1.1 (0.9) | 1.9 (1.3) | 2.0 (1.5) | 0.59 | 0.43 + 1.54 | 0.73 | 1.56 | 20% | Waiting for reads. The first of 273 takeovers ended after 0.06 s, and the median one took 0.73 s. |
| A freeze: 4 heirs | 0.03 | 0.8 | 1.5 | 1.5 (0.6) | 0.58 | 0.43 + 1.55 | 0.69 | 1.58 | 20% | Not found. They were fast machines. |
| A zone is lost: 51 heirs | 0.03 | 2.7 (3.8) | 4.5 (5.9) | 5.2 (8.2) | 0.52 | 0.22 + 1.23 | 0.63 | 2.26 | 13% | Busy threads: 5,042 takeovers, of 0.8 s in the median, on top of half as many requests again. The mean includes the 32 lost servers. |
| 96 to 24, with no fault: 72 leavers | 0.3 | 40 | 43 | 53 | 0.33 | 0.29 + 1.08 | 0.79 | 2.35 | 21% | Waiting for moves, at 350 a second. No request failed, and the longest wait was 1.25 s. |
| 64 to 24, without the zone: 40 leavers | 0.2 | 76 (88) | 81 (91) | 83 (93) | 0.39 | 0.40 + 0.99 | 0.72 | 2.37 | 20% | The same, at 100 a second. The zone returned after 40 s, and the traffic ended after 60. |
| The zone serves again: 32 memory nodes | 0.008 | 0.32 | 0.41 | 0.63 | 0.40 | 1.06 + 1.01 | 0.60 | 1.76 | 19% | Slower machines: 1.0 and 1.9 cores were withheld. |
| It has all its data in memory | 4.9 | 18 (18) | 42 (34) | over 55 (60) | 0.36 | 0.52 + 0.96 | 0.73 | 2.27 | 25% | Slower disks: 74 and 81% busy at 150 MB/s, against 25% at 260. |
| The quiet peak, for 10 s | | | | | 0.59 | 0.43 + 1.54 | 0.73 | 1.55 | 20% | [Relays](#the-tail-is-a-few-nodes). |
| Bare messages at the peak's rate | | | | | | 1.41 in the tunnel | 0.96 | 2.10 | 0% | |

A joiner has finished in the first second in which it answers three quarters of an even share, an heir with its last takeover, and a leaver when it exits.

| Single requests, in ms, in the median second | Median | Slowest 1% |
|---|---|---|
| A bare round trip, on idle machines | 2.6 | 19 |
| **The limit:** a bare exchange of a `GET`'s size, at 2 million a second | 14 | 127 |
| `GET`, 24 nodes at 0.5 million, their threads 95% busy | 133 (126) | 8,847 (5,964) |
| `GET`, 48 nodes at 1 million | 98 (89) | 2,118 (4,588) |
| `GET`, 96 nodes at 0.5 million | (23) | (150) |
| `GET`, 96 nodes at 1 million | 62 (62) | 1,331 (487) |
| `GET`, 96 nodes at the peak | **117** (121) | **10,289** (9,962) |
| `SET` there | 127 (132) | 10,289 (9,962) |
| `GET`, 64 nodes at the peak | 221 (1,892) | failed |

### How the limits were counted

`probe` measures all the machines at once, before any node runs. These are of the median server.

| Bare | Median | Worst server |
|---|---|---|
| Round trip, p50 and p99 | 2.6 and 19 ms | 15 and 76 ms |
| Write and sync of 4 KiB, p50 and p99 | 0.15 and 0.9 ms | 0.3 and 14 ms |
| Link, in four streams, while receiving as much | 174 MB/s | 17 MB/s |
| Disk, writing and reading | 2,000 and 2,600 MB/s | 430 and 550 MB/s |

- **Load:** each value is sent three times, to its owner and to two copies, over 96 links. The disks would need 5 s.
- **A takeover:** three round trips and a sync. Where the owner is only silent, a round trip's p99 is added.
- **A doubling or shrink:** the same, and the time for the receivers' links to carry the index pages that they will keep.
- **The return:** a node's size at the disk's rate of reading. The probe's file is 256 MiB, which the host may cache, so this limit is probably too low.

They leave out what this design chooses to do, such as reading a log. A read needs a second exchange to confirm ownership, so twice the bare exchange is the least that it can hope for.

## What they were waiting for

**The machines were not full, but the compute threads nearly were.** At the quiet peak a thread ran for 74% of the time, and waited for a core for another 16%. Links carried a sixth of their bare rate, and a commit took 1.3 ms.
The cost is packets. A server had 54,000 a second, at 28 µs each in the tunnel, which is half as much again as its two nodes used. Bare messages at that rate already need 41,000.

| At the quiet peak, for the median node | ms |
|---|---|
| A request's mean wait, as its client sees it | 163 |
| In the generator, before it is sent (the median request) | 0.08 |
| One bare round trip from that host, at the time | 14 |
| From when the node takes a `GET` until it has the reply | 56 |
| The rest, which no instrument covers: probably sockets, and earlier replies on the connection | about 90 |

The cache had the value for 64% of reads, yet only 5% were answered within 16 ms of being taken. Each node sent 6,900 frames a second for 20,300 requests, and made as many confirmations.
With no fault, each also cut 10 logs a second, and found a memory node lagging once a second.

In the load, a write spent 52 ms in its node, and threads were 70% busy. It is a closed loop with at most 120,000 writes in flight, so a larger window might have been faster. The rehearsal had twice as many for each server, and each took twice the rate.

### The tail is a few nodes

At the quiet peak, 14 nodes kept their clients waiting for over 1 s on average. **All 14 were among the 18 that relayed a hot slot.** The median relay's mean wait was 1,963 ms, and the median other node's 137.
In the first run those were 624 and 128 ms, and only one of its four slowest was a relay. The worst had 2.8 of its 5 cores withheld. The planner had taken all its partitions but one, and left it a relay ([B630](bugs/B630-relays-fall-behind.md)).
Across all nodes, the rank correlation of wait with withheld time was 0.5.

Without the zone, the survivors held from 69 to 694 partitions. The two fullest used a whole core, with mean waits of 5 and 11 s, and **22 partitions moved in 46 s** ([B631](bugs/B631-no-moves-under-overload.md)).

**The load machines were not the limit this time.** Earlier runs blamed them, since most of the tail came before a request was sent. But that figure included retries, and requests behind a connection with 512 unanswered.
Its p99 was 6 to 27 ms in the calmest spans, and 8 s at the peak, when some nodes were seconds behind. Load machines had half a core idle there. Every generator had failures: from 26,000 to 149,000, and 51,000 in the median.

## How these machines stall

Two sleepers on each server woke every millisecond. Their wait behind the machine's own threads is left out. This is all 210 s of the second outage.

| Stalls of one core, a minute | 2 ms or more | 5 ms | 10 ms | 20 ms | 60 ms | 200 ms |
|---|---|---|---|---|---|---|
| Mean | 675 | 83 | 13 | 1.2 | under 0.05 | 0 |
| Worst of the 192 cores | 3,046 | 709 | 163 | 26 | 1 | 0 |

They took 3.4% of the time, and the longest was 113 ms (119 in the first run). Of those of 10 ms or more, 18% struck both sleepers at once.
So a stall is nearly always shorter than the 60 ms after which a log is cut, is mostly of one core, and is ten times as frequent on the worst machines. The network's tail is far longer than the disk's.

## The rehearsal

It had 24 servers, 100 million keys and 500,000 requests a second. Until the zone was lost, `GET` took 31 and 194 ms at the peak, and requests failed only after the freeze. No slot was hot enough there for relays.
Then it [collapsed for 90 s](bugs/B581-takeovers-feed-themselves.md), and 36% of its requests failed. Servers of 4 cores had about one idle, and load machines of 2 cores sent later than those of 3.

We expected a quarter of the size to show the full size's troubles. It missed the relays, since the hottest key's rate grows with the whole load. And with four times the members, a node sent 0.28 to 0.35 frames a request, against 0.21.

## What stands in the way, in order

1. **Relays** are the slowest nodes at the quiet peak. Choose them by their spare capacity, and drop one that falls behind. A hot key's clients pile up on it, and then so do all its other keys.
2. **Moves stop when they are most needed,** and are over a hundred times slower than the limit otherwise ([B632](bugs/B632-moves-take-a-minute.md)). [Planned heirs](planned-heirs.md) landed after this run, and should leave less to level.
3. **A takeover reads its log,** behind the heir's clients. That is 0.7 s for a partition, and 5 s for a zone.
4. **Packets for each request.** The median is eight times the bare exchange, at a rate that leaves threads no room. Fewer frames and confirmations would shorten both the queue and the tunnel's work.

Disks and bytes are not in the way here. On a network with cheap packets the order may differ.

**Not run:** pooled clients, gateways, a zone that is cut off, Valkey, and roles on separate hosts for comparison. With three zones, sharing hosts saves machines, but few bytes.
The pool was three times the data, and sparing a zone [needs 3.75](../docs/production.md), as `status` said. The zone was away for only 90 s. Only the keys that a run wrote were read back.
