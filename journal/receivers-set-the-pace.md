# Receivers set the pace of moves

## The problem

Joins and leaves failed requests whenever the pool was slow ([B49](bugs/B49-leaver-drops-its-keys.md), [B173](bugs/B173-moves-on-slow-links-fail-requests.md)), and a large shrink kept them waiting
([B123](bugs/B123-shrinking-waits-longer.md)). The planner guessed how many moves each worker could take, and withdrew those that took 3 s, which threw away what they had read. A partition stopped for its last append
and three more commits: the giver's promises, the receiver's fence and the receiver's first root. Both copies of the log were read, and read again during the stop if a run had been cut.

## Who paces (M2)

| Option | Verdict |
|---|---|
| The plan lists every move, and receivers pull | Not built. A giver would have to poll for an offer for each of its partitions, or have a new word to be rung on. |
| **The receiver reports its room, and the planner orders no more** | Chosen. Polling stays in proportion to the moves that are under way, and nothing new is stored. |

The planner's windows, its patience and its hold on moves while all are late were deleted. Its budgets of bytes and load stay, since they spread a join's cost when the pool is *not* slow.
A receiver that fails for 1 s reports no room, which is what now sends a move elsewhere.

Room was first judged against the receiver's quickest move. On a narrow link the first move was already slow, so later ones seemed quick and room grew. It is now judged against its quickest recent beat.

## One commit (M3)

An heir fences the log and waits for a root of its own because it cannot know what the last owner has in flight. A giver can promise both. It waits for any write of a marker, and puts its newest root in the CAS
that moves each promise. Two seats then show a root that counts, and none that ranks higher can exist.

- Having the giver write the *receiver's* first root was rejected on paper. A rival may win the same epoch on the other two seats, and two different roots would have one rank.
- The giver stops when a batch has ended, where it used to stop and then wait for one. So it never has to call a handover off.
- Breaking the rule about the giver's last root was tried as a sabotage, and 1,095 seeds of `contest` did not notice. It takes a root that reached only the third seat, and a log on other nodes than the two seats.
  The drill `last-root` arranges such a root, and catches the receiver appending to a closed run. It does not go on to lose that write, since the receiver's own root lands first. Skipping the last reading of the log is caught by the drill `talkative-giver`.

## What each step did for B173

Three memory nodes with links of 5 Mbit and 20 ms, on four cores of a machine whose load average was 40 to 100. The figures are the background load's, for each run. New builds are of the dev profile, and the old is a release.

| Build | Failed requests | Longest wait, s | Answered |
|---|---|---|---|
| `9493c1a`; earlier runs had 0 to 89 failures | 71 | 14 | 8,400 |
| M1, M2 and M3 as first built | 125, 83 | 19, 19 | 5,500, 6,500 |
| Following one copy steadily, and across cuts | 135, 64, 182, 39 | 11, 11, 20, 10 | 11,600 to 15,700 |
| A leaver takes what it was given; trials lengthen | 0, 64, 0 | 3.8, 11, 1.2 | 13,100 to 16,300 |
| No zeros of the board or of reserve lists | 0, 0, 0 | 0.8, 0.8, 1.1 | 21,600 to 21,900 |
| Room judged by loading alone | **44**, 0 | Not kept, 1.5 | Not kept, 20,400 |

**The first version was worse than none.** It dropped its read whenever that copy lagged, and began again from the start of the segment, on the lane that requests use. That made memory nodes seem to lag, which cut runs,
which made it read again. Stops were up to 2.7 s. It now keeps to a copy that only lags, and resumes from the last saved batch after a cut. Most stops then took two round trips.

**Short stops did not end the failures,** which I had expected. One partition was unserved for 17 s: its receiver had begun to leave and then failed to open it, leavers took nothing over, and every heir's trial of a
marked partition ran out at 750 ms.

**Most of the traffic was not requests.** A count of verbs by length showed what memory nodes sent, of a possible 1,875 kB/s:

| | kB/s |
|---|---|
| Reserve lists, of 8 KiB each and nearly all zeros | 170 to 440 |
| Reads of 16 to 32 KiB, mostly the planner's of the board, most of which is blank | 220 to 530 |
| Beats that heirs read | 90 to 185 |
| Segment headers | 60 to 170 |
| Values | under 50 |

I first dismissed the top two, believing that replies leave zeros out. They did so only from 16 KiB, and only if half was zeros. Each joiner added its share, until a claim of a segment took over a second and puts were refused.
The two were mended together, so their separate gains are not known.

**The 44 were not traced.** They are that run's failures and long waits together, and the other clients had no error and one closed connection. A slot that leaves a node and returns closes the connections that
were redirected, and the background load shares its connections, so that is the first guess.

## Other figures

On the same busy machine, so the times say little.

| | `9493c1a` | Now |
|---|---|---|
| B49's script: failures, and the longest wait | 0, 1.8 s | 0, 1.9 s; 0, 1.1 s |
| 40 nodes become 10 on three cores, at 30,000 a second: longest wait | 1.07, 0.65 s | 0.14, 0.98 s |
| Balanced after | 3.75, 3.75 s | 1.75, 3.25 s |
| Slots moved, of the 12,288 that must | 13,024, 12,416 | 12,224, 12,768 |
| Takeovers | 6, 7 | 0, 0 |
| Three nodes become six: pool bytes a request, and balanced after | 1.17 times, 1.5 s | 1.15 times, 1.5 s |

No request failed in those. The second of B49's new runs was without the zeros, and the other new figures are of `bbc35fe`. So are these, which alternated on 32 cores with no other work:

| | `9493c1a` | `bbc35fe` |
|---|---|---|
| 96 nodes become 24 at 200,000 a second: failures | 0, 0, 0 | **90**, 0, 0 |
| Longest wait, s | 3.10, 1.96, 2.38 | **No answer**, 1.04, 0.89 |
| The same by an independent generator, with no failure | 2.3, 2.2, 0.64 | 2.2, 1.9, 0.63 |
| An evening at 700,000 a second: late windows | 5, 6, 2 | **9**, 2, 3 |

The first new runs were while the host withheld CPU time. That evening collapsed: 240,497 requests failed, with waits of 6.4 s. The old build did not, with as much withheld. It was not traced ([later runs](cost-of-the-fixes.md#the-split-receipts-collections-and-the-new-planner)),
but the first two faults below could each keep joiners from taking load.

## What it broke

- **A levelling was spent while a giver was excluded.** A node that restarted beside one that had just been frozen got nothing, ever. A member that misses a levelling is now owed another.
- **Room was judged by the whole move,** so an overloaded giver made its receivers ask for less. Only the loading counts now.
- **The quickest beat was remembered for a minute.** When the pool became 25 ms away, room stayed at one, and 22 leavers of 24 would have needed 160 s where they had needed 12. They now take about 9 s.
- **Two threads of a process that could not receive took turns,** each failing while the other rested, and a leaver kept a partition (seed 9857, `stuck-planner`). A failure now excludes the process, and rests grow.

A receiver whose offer had lost its reply stopped watching that seat, and waited on the third for as long as its offer stood. That had been 5 s and was now 15, so 3 seeds of 120 of `late-verbs` failed.
It now watches the seat all the same, and gives the other promises half a second after the first. None of 257 failed. It also offered for partitions that had been released.

## Not done

- A takeover's backlog (K23) is not paced. An heir must take all its partitions at once, so the place for that is among the store's loads.
- If the giver ends a cycle just before it stops, the receiver reads the new manifest during the stop.
- On such links a new planner can take over 2 s to open the pool, and resigns. One run had three in a row, and no failed request.

## An offer that nobody could accept

One seed of `power-loss`, on a draft of another change, had a receiver hold a partition's requests for 5 s while its giver served. It could not be replayed on this code, so two causes were found by reading, and both mended.
An offer that had lost two of its seats stood on the third for its whole 15 s. And while a partition was changing hands, the receiver's last finding about it stood too, even "its owner has failed".

## A memory node that freezes during a move

When a zone froze, heirs had its partitions within 0.3 s, but one that was moving between two live workers stopped for 0.9 s. By the logs its receiver had been given the seats, and by the code it kept to its copy of the log until that
had lagged for a second. It now leaves a copy that lags and has answered nothing for 150 ms. One behind a full link answers beats sooner, so it is still kept to.

The drill for that failed in 6 seeds of 500 for another reason. A giver looked for the third seat's offer only after it had stopped, and dropped the look once two seats were given. If the receiver then lost one of those, nobody had the partition.
I first blamed the drill's set-up. The giver now looks before it stops, and none of 500 fails.
