# One rule for takeover

## The problem

At `062b37b` the planner judged every worker from the keepers. That is not where a partition lives, so each new fault needed a new way to
tell it: complaints for a cut link, stall levels for a flapping one, flags and stand-ins for a split, outposts for a large fleet, vigils
for no planner. There were six routes to a takeover and 64 timers. A split that came and went still made clients wait 8.2 s, and a kill took
0.45 s.

## The options

| Option | Outcome |
|---|---|
| Heirs judge by beats on the partition's own seats | Chosen. The evidence takes the path that serving does, so links, splits and scale need no case of their own. |
| Keep the planner's verdicts, and port them to three seats | Not built. Every route would stay, and a planner's death would still come before a takeover. |
| Beat from a thread that does not serve | Not built. Saturation could never look like death, but a stuck worker would need a second rule. |
| Poll the seats for the owner | Not built. 683 partitions a worker, at 384 bytes on three seats, is 20 MB/s at 25 beats a second. The plan says whom to watch, and seats are read only in doubt. |
| Put the lease's stamp in the beat, to tell a cell's occupants apart | Not built. A revoked owner would look silent until it had renamed every seat. Instead a worker takes whatever names its cell. |
| A ring by node id | Not built. Each ward would bring three more memory nodes to beat on. The ring follows the partitions. |

A busy worker beats every 40 ms, so a process that has ended cannot be told from a live one by beats within 50 ms. The evidence is a
connection that breaks and a second that is refused. A firewall that does just that costs one needless takeover.

## Takeovers from healthy owners

The simulator counts takeovers from a node that no fault had touched for 3 s. `062b37b` was given the same counter. The seeds have the same
numbers, but not the same schedules.

| Recipe | Seeds | `062b37b` | One copy | Two copies |
|---|---|---|---|---|
| `slow-disks` | 100 | 0 | 0 | 1 |
| `power-loss` | 60 | 30 | 48 | 48 |
| `lossy` | 60 | 0 | 0 | 1 |
| `flapping` | 60 | 0 | 0 | 0 |

The last two rows predate the changes under [loss at every node](#loss-at-every-node). The one in `slow-disks` is a receiver that finished its own
interrupted handover.

The new rule is worse in `power-loss`, where a memory node loses power and returns within 0.1 s, again and again. A machine that loses power resets nothing, so a
worker whose beat or handshake it had received waits 2 s for the answer, while one that had nothing in flight reconnects at once. The counter calls the first healthy, but it is
cut off from its seats, and the takeover is what serves its keys. The old rule waited longer. To test that, the simulator was made to reset a powerless node's connections:
in 60 seeds, the count fell from 55 to 0 with one copy, and from 81 to 2 with two.

## What failed

- **An idle heir never went back to the idle beat.** It asked that every ward had moved in the last round, which at 40 ms they never all have.
  That cost 116 frames a second, against 32.
- **Marks deposed owners for a slow disk.** A memory node's heartbeats could be 0.8 s apart, so its link looked silent. They are now twice as frequent.
- **A write that was given up on came back.** A worker dropped such requests after a pause of 250 ms, "shorter than any takeover". It now goes by
  its own beat.
- **One heir took all of an idle owner's partitions.** Heirs begin to count a beat of 240 ms up to six turns apart. Turns now stretch with the owner's beat.
- **Probing a memory node whose beat was unanswered** was meant to find lost connections sooner. `power-loss` fell only from 67 to 53, and the probes
  made TCP resend beats early, so a lossy heir thought its links sound. With 15% loss at every node, clients waited 14.8 s in both of two runs. It was taken out.

## Loss at every node

`scripts/audit-links.sh`, kind 20: 15% each way, three spells of 21 s, on a machine with a load average of 50 to 85 on 32 cores. A takeover then
takes up to 15 s, because it reads the log over the same links, so every one is a mistake. Three changes made them rare.

- An heir waits by its worst lateness on any memory node, not only the one in question.
- For a mark it waits three times that, and its trial read must end within 0.75 s.
- The planner holds moves while every node is late.

With one copy, takeovers fell from over 40 in a run to 5. The longest wait did not fall: it was 13.4 s, and 10.5 s with two copies. No takeover
fell within the waits that were examined in those runs.

The cause is TCP. At that loss a window holds one or two packets, and each time-out costs at least 200 ms. Even with short ones, `ss` showed links with 270 and 390 KB unsent. These runs were on a virtual machine of 8 cores,
up to four at once, at `ec2260f`:

| `net.ipv4.tcp_rto_min_us`, on every host | Longest wait of each run, s |
|---|---|
| 200,000, the default | 9.4, 15.2, 19.6 |
| 20,000 | 3.9, 5.7, 6.1, 7.1, 7.7 |
| 5,000 | 4.0, 4.3, 4.5 |
| 5,000, and `tcp_rto_max_ms` of 1,000 | 3.4, 6.7, 8.5 |

Tenure could set that on its own sockets since Linux 6.15. It does not: no value keeps the 5 s surely, and a short one resends needlessly whenever a virtual machine pauses. So this stays a limit.

## A split that comes and goes

Kind 21 parts one node of 82 workers and a memory node from the rest, for up to 3.9 s at a time. With two copies the longest wait in three spells was
2.1 s. Before the three changes above, and with other timings, it was 3.8 s with one copy, and 7.6 s with two in a run whose disks all lagged.

## On machines with no other work

Each was a virtual machine of 8 cores, at `ec2260f` unless a row says otherwise. Such machines differ in speed by up to twice.

| What | Result |
|---|---|
| A kill, 100 trials (`experiments/control_times.py --pause-ms 300`) | Heirs served in 26 ms at the median and 45 at p99; clients waited 78 and 98. A slower machine, at a later commit, gave 43 and 103 for the heirs. |
| A freeze, 100 trials | 183 and 210 ms; clients waited 225 and 551 |
| Half the fleet killed, 11 trials | 117 ms at the median, and 159 at worst |
| Those three on two machines, at `305372f` | Kill: medians of 28 and 33 ms, and p99 of 56 and 61, which misses the target of 50. Freeze: p99 of 220 and 227. Half the fleet: 170 and 158 at worst. The load average was 12 to 15. |
| Link kinds 14, 15, 16, 17, 18, 19 and 21, three spells each | No violation. The longest waits were 2.1, 0.9, 1.4, 3.6, 1.1, 2.6 and 2.3 s. |
| 30 minutes at saturation, about 500,000 requests a second (`experiments/no-takeovers.sh`) | No takeover |
| Disks that stall for one second in three, for 6 minutes | 15 takeovers, all by receivers that had given up a handover just before it landed. None once a receiver looks again after withdrawing its offer. |

A worker's idle traffic, with 12 memory nodes and 4,096 partitions on 8 such machines, as the median over nodes of 8 workers:

| Workers | Frames a second | kB a second | Share of a core |
|---|---|---|---|
| 24 | 76 | 75 | 1.0 to 1.6% |
| 200 | 37 | 29 | 0.4 to 1.1% |
| 1,000 | 40 | 36 | 0.3 to 0.9% |

At 1,000, each keeper took 50 to 70% of a core, and the other memory nodes 25%. That run logged 473 takeovers, whose causes were not kept; 800 of its workers started at once on 40 cores.
With 24 workers on one machine and 4 memory nodes, an idle worker used 0.64% with 11 partitions, 0.76% with 171 and 2.0% with 683.

## Eighty workers on two cores

This still misses. Beats fill the two cores, every round trip takes some hundreds of milliseconds, and one takeover takes 3 to 10 s. Up to four clusters ran at once, on two cores each, at about `2259b99`.

| A worker whose beats land late | Longest wait of each run, s | Simulator: `lossy`, and `aftershock` |
|---|---|---|
| Beats as often as ever (chosen) | 10.0, 19.8, 27.1; five more runs stopped because clients were not served | 0 of 1,128 seeds failed |
| Beats every 160 to 240 ms | 5.2, 5.9, 6.6, 13.4 | |
| Beats at its lateness, up to 240 ms | 10.5, 10.6, 10.6, 14.8 | |
| Beats every 240 ms (`experiments/slower-late-beats.patch`) | 16.1 | 15 of 1,682 failed, and 12 of 7,845 |

Beating less helps there, and never reaches the 5 s. It breaks them for lossy links, where beats are late too and an heir then counts more slowly. So it was not kept.

## Not done

- The balancer waits 0.2 s for a group of joiners or leavers, and forgets unstarted goals when the fleet changes. The moves that this saves were not counted.

## As built, at `ec2260f`

- The workers stand in a ring, by the partitions that they own. A partition's heirs are those that follow it, other nodes first. The
  first eight share a dead owner's partitions, and each later heir waits one beat longer. A worker watches only the nearest owners, and looks
  further while those are silent.
- However late an heir's own beat lands, it counts as one, and the heir then waits twice as much longer for a while. So a slow disk, or
  loss or overload that strikes all, deposes nobody. An owner that is idle or short of CPU asks for more time in its beat.
- Heirs keep a connection to the owner's node. If it breaks and the next is refused, the wait is over.
- An owner that cannot serve a partition, because a memory node fails it, **marks** it in its beat. A marked seat counts as standing
  still, for an heir that promptly reaches a copy of all the data. So does a seat that names nobody, or the heir itself.

| Constant | Value | Why |
|---|---|---|
| Beat, and an heir's turn | 40 ms | Time for a takeover's promises to land |
| Idle beat | 240 ms | An idle fleet stays cheap, and replaces a frozen owner in about 1 s |
| Wait for a process that has ended | 5 ms | One look at its beat |
| Wait for any other | 150 ms | Four beats |
| A memory node is out of reach | 750 ms | TCP has tried three times |
| The most that lateness adds | 1.5 s | A client still has two time-outs within the 5 s |

The rule is `crates/control/src/succession`, which has no clock and no socket. The heir logs `took over a partition`, with `from`,
`took_ms` and a `cause`: `Gone`, `Silent`, `Marked`, or `Named` if the seats already named it.

Heirs, and any worker that a client asks, correct their own slot maps from the seats. The others learn from the next plan.

```
experiments/control_times.py target/debug/tenure --pause-ms 300
```

Eight nodes of one thread, four memory nodes, two copies, 256 partitions, and 20,000 requests a second. The build was the optimised debug one. The machine's
32 cores were shared with other work, which lengthens the tails.

| Event | Trials | Load average | Until the heirs serve all: median, 99th percentile | Until a polling client is served |
|---|---|---|---|---|
| A kill | 100 | 78 | 27, 82 ms | 81, 127 ms |
| A freeze | 100 | 99 | 228, 651 ms | 294, 684 ms |
| Half are killed | 11 | 148 | 157, 181 ms | 227, 301 ms |

Six partitions were taken from live nodes. An idle worker sent 32 frames a second and used 0.8% of a core. With 24 nodes and 16,384 partitions a kill took
119 ms at a load average of 64, and an idle worker 2%, much of it for the upkeep of its 683 partitions.
