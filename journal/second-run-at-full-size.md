# The second run at full size

## The question

Do 400 million keys of 1 KB, at 2 million requests a second, go from 24 compute nodes to 96 and back, through a kill, a freeze and a lost zone at the peak, with no failed request and no wait over 1 s?

[The first run](where-the-time-goes.md) failed 2.6%, and [a rehearsal](rehearsal.md) at a quarter of the size 0.13%. There, single threads were full beside idle cores. So each compute node now has two threads, which should leave room for a lost zone.
If requests still fail or wait, what is in the way? And why are [live nodes taken over](bugs/B675-live-nodes-are-taken-over.md): does a core stop, are packets held up, or are they lost?

One machine cannot say, since the pool is 1.5 TB. Nor can a quarter of the size: the hottest key's rate, the frames for a request and the chance that some machine is stalling all grow with the fleet.
The smallest cluster that gives each node a machine has 96 servers with both roles. They get 7 cores, for the second thread and its packets. The 96 load machines get 4, since those of 3 had only half a core idle, and now have twice the connections.

## The run

It was **full size**: 400 million keys of 1 KB in 16,384 partitions, on 96 servers of 7 cores in three zones. Each had a memory node of 14.8 GiB, and a compute node with two threads and 42 MB of cache. The 96 load machines had one multiplexed generator each.
They were rented virtual machines (AMD EPYC), whose packets went through tunnels in user space. At the peak their hosts withheld half a core from the median server, and two to four from 8 to 16 of them. It all took 541 core-hours.

`scripts/hosts/run.py` ran `probe`, `start`, `load --overwrite 0.3`, `steady`, `shrink` and three `outage`s on one pool, with `--zones 3 --pool-ratio 3.75 --compute-threads 2 --window 240000 --status-every 210 --bench-flags="--threads 1"`.
Clocks were set before each step, and the generators' stayed within 8 ms. The pool was 92 to 96% used, so cleaning was running. **Each figure is from one run.**

The first build was 3d9c672b. Then all compute nodes were killed, and started as 8d385138 in effect, which has the fixes for [B675](bugs/B675-live-nodes-are-taken-over.md) and [B676](bugs/B676-relays-go-with-their-owner.md). Memory nodes kept the first build, except in the zone that restarted.
One more outage was abandoned before any request was sent, since we had started it too late. Earlier results were being copied off the machines in the first half minute of the last two.

**No answer was wrong, of 714 million. Both aims were missed.** At half the rate no request failed, and most seconds still had a wait over 1 s.

| Outage | Failed before any fault | After the kill and the freeze | Without the zone, until the load had fallen | Later | In all | Longest wait |
|---|---|---|---|---|---|---|
| First: 3d9c672b, 2 million a second | 22,206 | 166,285 | 2,923,334 | 0 | **1.32%** of 235 million | over 10 s |
| Second: 8d385138, 2 million | 1,872 | 38,400 | 2,050,144 | 1,354 | **0.89%** of 235 million | over 10 s |
| Third: 8d385138, 1 million | 0 | 0 | 0 | 0 | **0** of 118 million | 9.0 s |
| [The first run at full size](where-the-time-goes.md), with one thread on 5 cores | 145,000 | 606,000 | 5.3 million | 8,300 | 2.6% | over 10 s |

The machines were calmer in the second outage: 8 servers had two cores or more withheld, against 16 in the first and 15 in the third. So its gain cannot be credited to the build.
`steady` jumped from nothing to 2 million a second, and 1.0% failed while that backlog cleared. `shrink`, at 500,000, failed none, and its longest wait was 5.7 s.

## The table

Times are seconds after the event until half the machines, 90% and the last had finished. The limits are counted [as before](where-the-time-goes.md#how-the-limits-were-counted).
Cores are those of the mean server, of its seven, in the second outage. The load and the shrink with no fault are of the first build.

| Phase, and who finishes | Limit | First | Second | At half the rate | Computing | Sending | Withheld | Idle |
|---|---|---|---|---|---|---|---|---|
| Load, 520 million writes: 96 generators | 115 | 429, 434, 449 | | | 0.75 | 0.52 + 1.63 | 0.94 | 3.04 |
| 96 to 24, with no fault: 72 leavers | 0.37 | 7, 8, 9 | | | 0.39 | 0.34 + 1.14 | 0.92 | 4.06 |
| 24 to 48: 24 joiners | 0.03 | 4, 5, 25 | 6, 6, 7 | 4, 5, 6 | 0.36 | 0.37 + 1.19 | 0.83 | 4.07 |
| 48 to 96: 48 joiners | 0.07 | 5, 6, 8 | 6, 7, 8 | 4, 5, 5 | 0.57 | 0.49 + 1.56 | 0.79 | 3.45 |
| A kill: 12 to 19 heirs | 0.006 | 1.0, 1.4, 1.6 | 1.0, 1.3, 1.4 | 1.0, 2.4, 2.5 | 0.70 | 0.54 + 1.81 | 0.71 | 3.10 |
| A freeze: 15 to 18 heirs | 0.036 | 1.7, 2.4, 2.7 | 1.2, 1.7, 1.7 | 0.6, 1.8, 1.9 | 0.71 | 0.54 + 1.81 | 0.69 | 3.13 |
| A zone is lost: 60 to 63 heirs | 0.036 | 3.6, 5.3, 7.1 | 2.7, 4.5, 10.2 | 1.6, 2.2, 2.9 | 0.76 | 0.44 + 1.47 | 0.59 | 3.64 |
| To 24, without the zone: 39 or 40 leavers | 0.25 | 7, 7, 8 | 8, 8, 9 | 7, 8, 9 | 0.47 | 0.36 + 1.14 | 0.67 | 4.29 |
| The zone serves again: 32 memory nodes | 0.006 | 0.3, 0.4, 0.7 | 0.3, 0.4, 0.5 | 0.3, 0.4, 0.6 | 0.30 | 1.10 + 0.93 | 0.61 | 3.91 |
| It has all its data in memory | 4.3 | 18, 27, 39 | 17, 23, 42 | 17, 23, after the record | 0.35 | 0.91 + 1.00 | 0.70 | 3.87 |
| The quiet peak, for 10 s | | | | | 0.70 | 0.53 + 1.81 | 0.72 | 3.10 |

The mean includes the lost servers. In the first outage the last two joiners of each doubling, and the last two servers to load, had 2.3 to 3.8 cores withheld. Disks were at most a quarter busy on the mean server.
An heir's time counts only takeovers from the lost nodes. A few partitions first passed to an heir that had lost a race, and [could wait far longer](bugs/B791-marked-partitions-wait.md).

| `GET` p50 and p99, in ms, in the median second | First | Second | At half the rate |
|---|---|---|---|
| A bare round trip, on idle machines | 2.1, 30 | | |
| **The limit:** a bare exchange of a `GET`'s size, at 2 million a second | 7.4, 172 | | |
| 24 nodes, at a quarter of the peak | 73, 313 | 93, 494 | 51, 223 |
| While they become 48 | 31, 418 | 29, 336 | 16, 253 |
| While 48 become 96, at half the peak | 39, 619 | 32, 398 | 18, 182 |
| At the quiet peak | 97, 4,440 | **73, 1,888** | 35, 429 |
| After the kill | 114, 5,833 | 73, 2,327 | 38, 514 |
| After the freeze | 127, 10,125 | 78, 2,900 | 39, 731 |
| In the first 15 s without the zone | 946, failed | 631, failed | 98, 1,196 |
| In the next 25 s | 872, failed | 479, failed | 106, 999 |
| In the shrink without it | 106, 825 | 143, 1,466 | 58, 627 |
| As it returns | 135, 836 | 155, 1,495 | 61, 514 |

The longest bare exchange took 0.8 s from the median load machine, and 1.6 s from the worst. So these machines come near to the aim of 1 s with no store at all.

## What it shows

**We guessed wrong that threads were the want.** The fleet had room for the zone. The median server's threads were 45% busy at the peak, and 74% without the zone, beside 2.4 idle cores. Yet 2.4% of the second outage's requests failed then.
The second thread has a price: a server had 69,000 packets a second, against 54,000 in the first run. One thread was not tried on these machines.

**Before the zone was lost, the tail was a few busy connections** ([B790](bugs/B790-a-busy-connection-falls-behind.md)). In the second outage's quiet peak, 23 of 18,240 connections had a mean wait over 1 s. Of those, 18 were among the 282 with over 600 requests a second.
A node takes 192 reads from a connection at a time, which is too few for 1,900 a second once each takes 100 ms. At half the rate the busy connections were no slower than the others.

**Part of that is the generators' doing.** They share only the 16 hottest keys. Each sends the next 96 ranks' requests, 9% of its own, to one key that no other uses, and so down one connection. Real clients would spread them over 96 keys.

**Without the zone, everything was slow.** A `GET` spent 175 ms in its node, against 53. The busy connections waited 5 to 8 s, and the quiet ones 0.8 s. There were 16 times the misses of the index, each worker had one copy to read of most values, and partitions went on moving.
We did not separate those causes.

**Moves are no longer in the way.** A doubling took 7 or 8 s, and a shrink 9, against 26 to 83 ([B632](bugs/B632-moves-take-a-minute.md)). One joiner on a starved machine took 25.

**The hottest key had no relays at the quiet peak.** One thread answered 87,000 requests a second, with a mean wait of 0.4 s. Relays came only after a fault, and then changed 48, 16 and 12 times in the three outages.

**The load machines were not the limit.** They had 1.2 cores idle at the peak, and the median request left 0.01 ms after it was due. One in twenty was generated over 1 ms late.
A generator leaves a frozen node's connection after 2 s, or as soon as its map lacks that node. The frozen node's last partition was taken after 1.7 to 2.7 s, so a shorter time-out would not have met the aim either.

### Why live nodes are taken over

A probe on every server slept for 10 ms at a time on each core, and sent two other servers a datagram every 25 ms.

| | The load's first 90 s | First outage | Second | At half the rate |
|---|---|---|---|---|
| Spells in which a live node was found silent | 28 | 37 | 13 | 20 |
| Of those, with two cores or more withheld from it | 26 | 34 | 10 | 20 |
| With one of its cores stopped for 150 ms | 0 | 0 | 0 | 0 |
| Partitions taken in them | 1,044 | 1,271 | 832 | 1,229 |
| Gaps of 150 ms or more between datagrams, in the whole fleet | 149 | 421 | 167 | 139 |
| Gaps with a lost datagram | 4 | 13 | 2 | 0 |

So a starved machine's packets are late, and are not lost, while its cores still run. The last two outages had M47, and it has not cured this.

## What stands in the way, in order

1. **The time that a read takes when a zone is away,** which turns every limit on requests in flight into a limit on the rate. It needs a profile of one node in that state.
2. **A connection's 192 reads** (B790). The generators should also spread their busy keys, so that the next run can tell the two apart.
3. **Starved machines.** They are taken over, and were the slowest nodes at half the rate. 31 to 53 workers were given no partitions for being slow in each outage, and nearly as many were trusted again.
4. **A takeover takes 0.4 to 1.1 s** in the median, and a zone's take 3 to 10 s. A few partitions have waited 27 s (B791).
5. **Partitions move two to three and a half times as often as the joins and leaves need** ([B792](bugs/B792-relief-never-rests.md)).

Two lesser finds were a false report of damage ([B793](bugs/B793-handover-reports-damage.md)), and misses that no client had ([B794](bugs/B794-probes-count-as-misses.md)).

**Not run:** pooled clients, gateways, a zone that is cut off, one thread, Valkey, `tenure check`, and anything twice. Only the keys that a run wrote were read back.
The scripts size the pool without each key's 32 bytes, so `status` found it 0.4% too small to spare a zone for good. The zone was away for 90 s.
