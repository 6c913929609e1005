# Finding the bugs that real processes would show once a month

## The problem

The promises must hold when a process freezes between checking a lease and using it, or when a verb arrives
seconds after its sender died. Real processes reach such moments by luck, and cannot be made to reach them again.

## Choices

**Run the shipped code whole.** Each node already took its clock, randomness and sockets from one `Host` trait, so
the simulator implements that and the disk trait, and nothing in the product is replaced. A simulator of the
partition alone would have been quicker, and would have found at most one of the bugs below: the rest were in the
control plane, the routing or the pool's admission.

**Freeze inside a turn by running the world from inside the call.** The alternatives were a real thread for each
simulated one, or pauses only between turns. The first needs a hand-over between threads at every turn, and the
second never separates a clock reading from its use. Neither was built. The cost of re-entry is that pauses nest:
an outer one cannot end before an inner one.

**Write the linearizability checker.** Ours must know about expiry under skewed clocks, a connection's own order,
and hundreds of unanswered writes on one key. Early versions gave up on about one seed in a
thousand. Reads of an appended list now fix each token's place, and the search tries first without
unanswered writes, then with those that help at once, then with all. A search that gives up counts as a failure.

## Sabotage showed the simulator's blind spots

The first few hundred seeds found nothing wrong with the product, which proved little. Breaking each rule in turn
did: 14 of 37 breaks went unnoticed in 16 seeds each. Recipes brought that to 10 in 60 seeds. The rest pointed at
things that the simulator never did. Only requests were ever late, never replies; latency was so even that
connections did not overtake each other; and the cache seldom used shortcuts. With those mended, five more were
caught within 150 seeds.

A second blind spot was that every fault was healed before service was checked. Leaving one in place, and asking
that errors name the damage, found bugs 5 to 9 within minutes.

## Bugs found

A seed means nothing after the code changes, so three are kept as tests. The rest have only the recipe that
reaches them, and some took a thousand seeds or more, which the quick set does not run.

| | What happened | Cause | Kept as |
|---|---|---|---|
| 1 | No planner was ever elected after `accept-loss` | The plan log's start was blanked, and every election's CAS expected zeros behind it | `a_snapshot_replaces_a_log_whose_start_was_blanked` |
| 2 | A crash loop stopped the cluster for good | The dead filled the board, and only a planner, which needs a cell, freed cells | `a_board_full_of_the_dead_is_emptied_by_a_joiner`, recipe `crash-loop` |
| 3 | Clients waited over 5 s when several nodes left | A node that had left still gave out maps, but no longer followed the plan | recipe `moves` |
| 4 | A partition hung after moving between two threads | Each thread's lane held work that the other's was waiting for | recipe `rivals` |
| 5 | Keys of a refused memory node got "changing owner" for ever | No owner, so nobody named the cause | recipes `old-disk`, `empty-disk` |
| 6 | A cut between the planner's node and one memory node never healed | It resigned only on another owner's evidence, and there was none | the lasting fault |
| 7 | The same cut took over 5 s to heal | The cut node's other threads were chosen as heirs and as planners, and the heir waited for the old owner's answers | the lasting fault |
| 8 | A damaged root sent clients to a dead node for ever | The plan changed owner only when the root did | recipe `flipped-bits` |
| 9 | **Old values were served after a short rollback** | Only the worker that had seen the lost writes refused the disk. The others took over its partitions | `a_witness_stops_workers_that_saw_nothing_amiss`, recipe `old-disk` |
| 10 | A node served a partition but never sent it requests | A deposed thread, late to finish its takeover, displaced its sibling in the node's table and then cleared the entry | recipe `rivals` |
| 11 | A new node's lease was revoked again and again | A node that had left went on claiming the lease word of its old cell | recipe `moves` |
| 12 | Puts stopped for good in a pool that was mostly free | One lost connection stranded 45 of a node's 79 segments. Every later cycle wanted survivors there, and failed whole | recipe `late-verbs` |
| 13 | **Values moved between memory nodes** | A change to the cleaner filled its open segment wherever that was. It lived for four minutes | recipe `full-pool` |
| 14 | With a 1 s lease, one run in a hundred took over 5 s after a cut from one home | The worker began to test the link only once its lease had lapsed, then waited 1 s, and the planner another | the lasting fault |
| 15 | A cut from a memory node that held a partition's log, but was not its home, never healed | Workers reported only homes. Now a stuck partition makes its owner test every memory node | recipe `spilled` |

Bug 14 was at first answered by giving those runs 6.5 s. That was the wrong fix, and hid how common it was: with the limit
back at 5 s, 38 of 4,521 seeds failed.

Bug 9 is a hole in S15 as designed: notes on other memory nodes lag, and a surviving witness had no way to tell
anyone. It now writes an objection on the disk itself. A handover in the 50 ms before the others next look could
still read the rolled-back log; no seed has shown that.

## What was run

About 60,000 seeds in all, on a changing tree and a busy machine. The longest run was 27,385 fresh seeds at e19b724, which
took 2.7 core-hours and reached all 78 probes. The long set of 20 core-hours has not been run. Three seeds failed at that
commit:

| Seed | Failure | State |
|---|---|---|
| 7026099 | A read got "partition 0 is damaged" although nothing was. We think the owner had not heard that its checkpoint was committed, and its successor swept the old one while the lease was still valid. | Damage is now believed only if the root is unchanged. That seed passes with this change alone. |
| 7007118 | **A memory node lost both copies of its superblock**, after two kills and a power cut in a row. By our reading, a start trusted a copy that had never been synced, and overwrote the other. | A start now syncs first. That changes the seed's run, so it cannot confirm the fix, and there is no directed test. |
| 7015965 | With a 1 s lease, a takeover followed by a cut took over 5 s to serve again. | Open |

## The model check

The first model had explicit lease renewals, and did not finish in a minute. Assuming the worst case, that every
lease was renewed just before it was revoked, brought it to 2.7 million states and about 7 s on two threads. Two
larger bounds were checked once: two faults (23 million states), and four epochs (27 million), each with one write.

It showed one thing that the design left unsaid. A receiver must not accept just any root that names its lease:
its own earlier takeover may land late, and it would then serve with no wait. Roots now say whether a giver wrote
them.
