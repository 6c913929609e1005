# Repair

## The problem

After a loss the pool must know how much has one copy, say whether another node can be stopped, and restore copies without hurting requests. No
process sees the whole pool, and `status` must work with no compute node running.

## Choices

**The root records the check.** Each owner looks at the end of its copies on a member after that member restarts, and writes into its root the
boots that it has checked and the bytes that lack a copy. `status` and `repair` then read only seats. The other way, a scan of every
segment header by the tool, cannot tell a short copy from a dead segment without each partition's index.

**Repair is cleaning with other victims.** Copying a segment byte for byte would be faster, but needs a second way to claim, write and name a segment,
and a rule for a copy that is half made. The cleaner already moves live records under S7 and C10, and copies no garbage. Draining is the same, with
the member's segments as victims.

**The tool only asks.** It keeps changing a notice word that workers watch, and they stop two seconds after the last change. At first an interrupted
`repair` left no state. Now [the planner asks in its place](standing-orders.md).

**Pacing.** A worker rests at least as long as each cycle took. One that has requests also keeps to [a rate](#pacing-by-latency), at first always 4 MiB a second, in small cycles, unless its round trips are too slow
to reach that without large ones (`copies/pace.rs`). Rests alone did not suit both a fast network and a slow one: see [below](#latency).
[Real machines](scale.md#repair-took-nine-minutes-or-for-ever) set the large cycles' size and rank.

**Checks take turns with cycles.** Run beside a cycle, a check can count a segment that the cycle has just freed as lost.

## Measured

By hand, on a loaded machine: an empty disk, an old disk, a lost node, a drain and a second loss in turn. Repair of 27 to 41 MiB took
1.3 to 3.8 s, and every key read back right.

## Latency

`experiments/repair-latency.sh` at 12,000 requests a second, on virtual machines of 8 cores whose p99 without repair was 2 to 5 ms. It compares the median second's `GET` p99 with and without repair. One run each, unless two are given.

| Cycles | Rest, in cycles' lengths | p99, times |
|---|---|---|
| 10 segments, one at a time | 2 | 2.1, 2.4 |
| The same | 8 | 1.7 |
| 3 segments | 4 | 1.8 |
| None but the first: only weighing every partition each 5 ms, which has since gone | | 1.3 |
| 32 segments, four at once | 4 | 2.4 |

With each busy worker held to 4 MiB a second, six runs gave 0.98 to 1.24 for `GET` and 0.85 to 1.20 for `SET`. The worst second's p99 was 22 ms with repair, and 88 without.
On a machine that had other work, one run gave 1.47 and 1.76.

Large cycles are needed where a round trip takes milliseconds: small ones copied 1.5 MB a second there.

## Pacing by latency

The fixed rate held even for 50 requests a second, so a machine of 200 GB would have taken 94 minutes. Pacing by spare time alone was not built: the table above shows p99 doubling on workers that had plenty.
Now the rate follows what it costs. Every read waits for a confirmation, whose time includes the worker's own bursts and the memory node's. A worker keeps a histogram of those from before the repair, and
ten times a second moves its rate towards the one at which 1% take over 1.5 times the earlier p99. It also slows down when over 80% busy.

One compute thread, four memory nodes in tmpfs with one emptied, and debug builds, on a machine with about twice as many runnable threads as cores:

| To copy, MiB | Requests a second | Fixed rate, MiB/s | Now, MiB/s | `GET` p99 before and during, ms |
|---|---|---|---|---|
| 120 | 50 | 3.6, 3.8 | 18.8, 20.0 | 7.2 and 6.7; 5.5 and 5.4 |
| 120 | 20,000 | 3.8, 3.8 | 18.2, 17.9 | 10.8 and 10.6; 9.6 and 8.8 |
| 390 | 50 | | 37.7 | 8.7 and 10.8 |
| 390 | 20,000 | | 30.9 | 16.1 and 20.9 |

The short repairs end while the rate is still rising. The other load set the p99 here, which hides a cycle's bursts. On a quiet machine the rate should settle lower, and that has not been measured. Nor are writes' waits an input.

At half of one thread's greatest rate, 78,000 requests a second, in a pool of 4 GiB, the rate passed 60 MiB/s after 8 s and reached 73. `GET` p99 went from 10.5 to 21.6 ms, which is more than the 1.5 times that the pace aims at.
That is one run on the same busy machine.

### A pool of 21 GiB

One run on a quiet machine with one disk: six memory nodes at the rule for zones, three compute threads, and 240,000 requests a second. One node was killed.
Its 1,811 MiB were restored in 25 s, with no failed request or wrong answer. Two threads had nearly all of the work. The faster passed 40 MiB/s after 7 s, and then kept between 43 and 84.

`GET` p99 was 10 to 33 ms meanwhile, against 4 to 8 afterwards, so **the aim of 1.5 times was missed**. The load began 2 s after the kill, and its first six seconds had waits of 1 to 3 s, which were not traced. The pace took those as usual, and so hardly restrained anything.

By arithmetic, a machine of 512 GiB holds 273 GiB at that rule. So 15 minutes takes eight threads at 40 MiB/s, among those that own its partitions.

By reading, the pace misses two things. Reads on a shared connection wait behind appends, which are no input. And the reading of every copy runs beside the copying, whatever that costs.
`experiments/repair-by-appends.patch` changes both. It passed the tests of repair, but has not been timed.

### Whether the slow start was new

A second run, on a host that withheld CPU time, had waits of seconds from before the kill. We suspected steady cleaning, larger partitions and the changes to placing, and so ran builds from before and after them in turn.
The pool was 10 GiB in tmpfs, with 120,000 requests a second for 10 s, on eight cores of a busy machine. In one pair of the three, a node was killed just after loading.

| | Before | After |
|---|---|---|
| Verbs for each request | 1.4 to 2.0 | 0.9 to 1.1 |
| Of those, reads | 0.37 | 0.37 |
| Pool bytes for each request | 723 to 751 | 671 to 696 |
| Cleaned, MiB | 24 to 29 | 13 to 20 |
| Busy µs for each request, in a closed loop | 3.6 to 4.6 | 3.3 to 4.8 |
| The worst second's `GET` p99, ms | 1 to 13 | 7 to 36 |

**The waits did not recur,** there or in a pool of 4.2 GiB on disk. The cold cache added a sixth to the first second's reads, and waits for room came to 0.1 s at most.

One cost did rise. Loading the pool on disk wrote 3.3 to 3.4 GB against 2.2 to 2.3, and left 1.6 to 1.7 GB in the journals against 1.0. After the traffic the totals were 4.9 to 5.0 GB and 4.1.
The cause is that [appends of under 96 KiB stay in the journal](requests-of-the-disk.md), and nothing replaces a load's: with only that undone, one run wrote 2.2 GB.
It was kept, because it gained on overwrites and that load was no faster without it (3.0 s against 2.7). A disk still writing back 11 GB of loading may explain the first run's six seconds. That is untested.

## What failed

**Repair said "whole" when it was not**, and the next loss lost 15 acknowledged values (the audit, 1 run of 7). A worker kept the bad copies
that it had found under the partition's number, and dropped them with the partition. When a partition left and came back within a second, the
earlier owner's object outlived the new one's check, and took its findings away; the check was not repeated, since it had been done. The
simulator had never given a partition back to the same worker during a lack. Findings now last as long as any owner does, and an heir
keeps the recorded lack until it has looked at that member itself.

**`repair --lost` dropped the disk that it had just admitted.** It went on to look for empty disks, met its own stale refusal, and declared the member
lost a second time. My first guess, a node that was slow to start, was wrong, though that race was real too. That search can now only replace.

**Repair of a migrated, full pool stalled** in 2 runs of 6. Survivors kept their victim's member as one of their pair even when that was full. Room now comes first.

**Pacing by appends showed no gain.** In a pool of 21 GiB, one run with the patch and one without each reached 67 to 85 MiB/s after about 20 s. `GET` p99 was already 15 to 30 ms in most seconds before the kill, and both had seconds of 500 to 700 ms during the repair.
The waits of 1 to 3 s at the start did not recur.
