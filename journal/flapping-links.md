# Links that flap or lose packets

Release 0.2.0 broke promise 4 while links flapped, and [while the network was split](split-networks.md). [docs/internals/control-plane.md](../docs/internals/control-plane.md#who-takes-over) has the rules
that replaced its behaviour.

## Flapping links

The audit saw [waits of 5.1 and 5.2 s](outside-check.md#two-waits-of-over-5-s) in 7 s of flapping. In spells of 30 s the waits came
again and again, and reached 6.25 s. The simulator had never flapped a link, and its cuts delivered everything the moment that they
healed. Its new recipe also resends as TCP does, after pauses that double.

The guess was that each return of the link reset the verdict. That is one of four causes, found by reading the code:

- A complaint had to last 0.7 s, and any one answer withdrew it.
- The test asked the lease's connection, and accepted an answer on any. Each connection backs off by itself, so the one that carried
  appends could be silent for seconds while leases were renewed and reads answered.
- A node that came back was given partitions at once.
- A planner resigned only after 0.7 s with no answer, so one that flapped stayed.

| Option | Simulator, 1,000 seeds | Real processes, 8 spells of 30 s |
|---|---|---|
| No stall levels | 18 fail (5973526 without `measure_stalls`) | 6.25 s (0.2.0) |
| **Add up each connection's silence, and compare with the planner's** | **None fails; longest wait 2.69 s** (083bfde) | **1.46 s** (083bfde's first draft), **1.85 s** (5973526) |

Not built:

| Option | Why not |
|---|---|
| Keep a complaint up for some seconds | After a memory node's outage every worker would be complaining of one that answers. A planner of 0.2.0 would take over from them all. |
| Judge an owner by its commits | A slow disk or a full queue would then cause takeovers. A test read waits for neither. |
| Reconnect a silent connection early | A lost SYN is resent after 1 s, and each reconnection leaves appends to be settled. The partitions would stay on a bad link. |

The price: one stall of about 0.8 s at one node now causes a takeover, where it took about 1.4 s.

Two drafts failed in the simulator, both by resigning too readily:

- A new planner compared its level with the last reports of nodes that were dead, and resigned before it could count their silence.
  So did the next, every 25 ms. Only fresh reports count now, and only after 0.7 s in office.
- A level that was only fading made a healthy planner resign (seed 600200713, 5.14 s). Reports now say when the last stall was.

## Loss at most of the nodes

Release 0.2.1 held stalls at more than half of the nodes against none. With 15% loss each way at three nodes of four, the audit waited
7.4, 12.0 and 6.3 s. The simulator's `lossy` recipe loses 5 to 25% at up to three nodes in four, and resends after pauses that double.

The veto had two jobs: to excuse a memory node's own pauses, and to leave enough nodes for the load. The planner's own reads do the
first. For the second a quarter will do, since the design's fleet runs from 24 nodes to 96. So the yardstick became the best quarter of
the nodes: one of 4, or 24 of 96. The same measure keeps [overload](starved-workers.md) from being taken for loss.

| Step | Seeds of `lossy` that fail | Real processes |
|---|---|---|
| The rules of 0.2.1 | 36 of 100 | Over 6 s |
| Judge against the best quarter (8c0eb36) | 0 of 400, and later 1 of 2,013 | 2.8 s in 4 spells; 4.7 s in 6 others |
| The recipe also loses packets to one memory node only | 1 of 240 | |
| Count nodes and not workers; all who beat on a keeper are its users | 2 of 400 | |
| Every node tests the planner's worst member; workers that stall stand last | 1 of 800 | |
| Nodes that stall where another is held are no heirs (3df00e0) | 0 of 3,200, and later 1 of 872 | 2.8 s in 8 spells |
| Lossy workers leave the post to others for 2 s (912f99c) | 1 of 2,400, and 17 of 77,500 seeds of all recipes | |
| Only while they still stall; they also allow a silent planner 1.5 s (7f8695e) | **1 of 7,034** | |

What the failures showed:

- **The planner is usually one of the lossy nodes.** It resigned, and lossy workers won the post in turn, 0.9 s each (seed 1100031058).
  Deferring for 0.3 s was too little, because the resignation itself can take a second to arrive (1200300421).
- **The sound nodes may not use that memory node**, so nothing told the planner that they were sound (1100031000).
- **Heirs shared the fault**, so a client waited for two verdicts (1100032026).
- **The first common level counted stalls that were only fading.** A cut just after a memory node's pause then took 4.2 s to mend, and now
  takes 1.9 s (1100011191).
- **The 2 s of deference made the same mistake**, and only the long run showed it. A node whose cut had healed counted as lossy, so the
  one that was still cut off won the post again and again (1400200184). Its 1,500 mixed seeds had been too few for a rate of 1 in 4,500.
- **A resignation may never arrive.** The planner was then found silent, by a lossy worker first (1100100161).

`TCP_THIN_LINEAR_TIMEOUTS` went in with 8c0eb36. The simulator does not model it, and its share of the gain was not measured.

| Not built | Why not |
|---|---|
| A shorter least time-out (`TCP_RTO_MIN_US`) | It needs a recent kernel, and a needless resend shrinks a busy link's window. It may be what loss at every node needs. |
| Only nodes proved sound at a home may inherit there | The planner's node would often be the only one, and take whole homes. |
| Resign whenever enough nodes have not looked | A frozen memory node would pass the post round the whole fleet. |
| One link check for `reach.rs` and `stalls.rs` | One asks whether any link answers, and planners of 0.2.0 read only that. The other asks whether all do. |

With 15% loss at all four nodes there is no better heir, and the audit waited 6.5 s (8.5 s on 0.2.1).

## Overruling the planner

A few seeds of `lossy` in 10,000 still failed on 7f8695e: 1601402524, 1602002655, and 1500800447 with `--recipe lossy`. Each earlier fix had
answered one seed, and there were three rules to keep a lossy worker out of an election.

Failures were too rare to compare designs by. So `experiments/onset-of-loss.patch` keeps only the first 5 s of loss, makes it heavier, and prints
each seed's longest wait. A minute on 32 cores then gives 10,000 seeds, and the share over 3 s predicts the share over 5 s. The recipe itself is unchanged.

| Design | Seeds | In 10,000, over 2.5 s | 3 s | 3.5 s | 4 s | Failed |
|---|---|---|---|---|---|---|
| 7f8695e: the planner resigns, and lossy workers hold back | 11,338 | 736 | 278 | 46 | 18 | 0 |
| Also, a node that finds the member sound stands for election (`experiments/resign-and-overrule.patch`) | 7,990 | 554 | 180 | 14 | 4 | 0 |
| That, with no resignation for stalls | 7,472 | 902 | 281 | 58 | 17 | 1 |
| Workers at outposts can stand too | 5,716 | 782 | 217 | 30 | 9 | 0 |
| An overdue plan is read over the other lanes | 5,787 | 496 | 88 | 12 | 0 | 0 |
| Every member that the planner lists is tested | 6,103 | 441 | 85 | 18 | 3 | 1 |
| The latest copy of the planner's cell counts; all three lanes are tested | 10,226 | 151 | 32 | 5 | 0 | 0 |
| **That, without the rules for lossy candidates** | 8,911 | **153** | **28** | **3** | **1** | 0 |

The last was chosen because it has one rule where there were four. Resignation was not tried again beside it.

What the slow seeds showed:

- **The planner's own messages were the weak step.** Its resignation left by the links that it was resigning over. A sound node's election needs nothing from it.
- **Takeovers were often long done.** Lossy nodes had not read the plan, and their slot maps sent clients back to the old owner, a second each time. That was
  the real cause in 1601402524, whose late verdict had been blamed.
- **A new planner may have no link to the member** (1602002655). It then had no level there, so it neither judged nor resigned. The guess had been the common level.
  It now tests any member of which a node complains.
- **Followers believed whichever copy of the planner's cell they had read last.** With loss at all keepers, one copy was always old and listed nothing, which
  began each test again. 7f8695e had this bug too, and resignation hid it.
- **An heir's control lane was sound while its request lane was still connecting**, for 4 s.
- **A test read was counted after exactly the 200 ms of a first resend**, so a worker whose clock ran slow missed single losses. One seed of the full recipe
  waited 4.97 s, through two lossy heirs. Sending the read 25 ms later took the share over 3 s from 24 to 20 in 10,000, mostly at 15% loss, which is within the noise. It is now 10 ms later.

| Not built | Why not |
|---|---|
| Nodes pass plans to each other | It needs a new message, and a side of a split must not adopt another's plan. |
| A silent node turns clients away whenever it hears of a later plan | A node that was only starved would close every connection. |
| Add a worker's silence to its level, as is done for the planner | That undoes the patience that starved workers get. It would save 1 s in the slowest seeds that remain. |
| Choose another heir after 1 s | An heir that waits for `accept-loss` would never finish waiting. |
| Model `TCP_THIN_LINEAR_TIMEOUTS` in the simulator | It is truer, but it would make a failing test easier. |

## Loss on real TCP

98f96ce passed every `lossy` seed of a run of 108,000, but [on real links](outside-check.md) 3 spells of 40 waited over 5 s, one of them 9.4 s. 7f8695e had 1 of 36.
The loss was 15% each way, between one keeper and three nodes of four that included the planner.

A log of each lane's state at each beat showed why. The simulator's resends back off, so its lossy lanes fall silent for seconds. Real ones
mostly lose 200 ms at a time. A lane was silent at every other beat, its lease was never valid, and its level stayed under 0.3 s, because a stall
needs one quiet beat to send the test read and two more to count it. A lane with 128 KiB unanswered counted nothing at all.

The kernel knows better. If `TCP_INFO` shows the same bytes unacknowledged at two beats, packets are being lost, whatever the processes and disks are doing.

That alone changed little. The slow spells all had a late election: the sound node had been lossy in the spell before, and would test nothing until its level
had faded, 6 s later. This was the third time that a fading level was taken for a fault, so there is now one definition of a healed link.

| Build | Spells of 10 s | Median wait, s | Longest, s | Over 4 s |
|---|---|---|---|---|
| 98f96ce, with the log | 30 | 2.1 | 6.4 | 2 |
| Unacknowledged bytes count | 40 | 2.0 | 4.7 | 6 |
| Healed links count as sound | 40 | 1.9 | 5.5 | 4 |
| **Both** (4f2daac) | 80 | **1.3** | **2.8** | **0** |

Each row ran five clusters at once in network namespaces, on four cores each, two of them with a single memory node. Spells were 3 s apart. The third row
and half of the fourth ran beside simulators of low priority.

| Not built | Why not |
|---|---|
| Count a test read that is out for one beat | A memory node that lacks CPU for 90 ms would stall its clients. |
| Count the kernel's retransmissions | A tail-loss probe is one, and a delayed acknowledgement can cause it. |
| Time a read through the lane's queue | A flood of reads would cause takeovers. |

### A pause that was held against workers

4f2daac also let a healed planner count its own level as none. That broke another promise, and the audit's scenario of a pausing memory node failed 10 runs of 10.
The simulator has no check for a needless verdict, and the scenario's single round in CI passed.

A pause of 200 to 300 ms stalls a worker or not, by the phase of its beat. One that still had a high level from earlier pauses then stood out from a planner that had missed the pause.
Overruling made it worse, since it elects whoever has missed the most.

| Build | Runs that failed, 10 or 16 at once beside simulators |
|---|---|
| de6b2a3 | 10 of 10 |
| The planner's fading level counts again | 5 of 52; none of 64 on an idle machine |
| **Also, a gap of 150 ms in the planner's own reads excuses a stall** (5a85b60) | **0 of 64** |

The planner polls a troubled member every 25 ms, so it sees every pause that can stall anyone. The limit had been 300 ms, which complaints still use.
A pausing memory node can still cause a few needless elections.

Nothing bounds a wait under random loss. The slowest seeds now have an heir that shares the fault and has not yet shown it.
