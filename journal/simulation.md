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

It gave up once more, on five pipelines that overlapped on one hash. Treating unread values as alike found an order
in 2.9 million steps, and not placing a write ahead of one that would hide it made that 2.7. Restarts with the
connections shuffled were built, did not solve that history, and were dropped. Holding a hash's fields to one order,
as the product does, took it under 50,000. A search fifty times as long is the last resort.

## Sabotage showed the simulator's blind spots

The first few hundred seeds found nothing wrong with the product, which proved little. Breaking each rule in turn
did: 14 of 37 breaks went unnoticed in 16 seeds each. Recipes brought that to 10 in 60 seeds. The rest pointed at
things that the simulator never did. Only requests were ever late, never replies; latency was so even that
connections did not overtake each other; and the cache seldom used shortcuts. With those mended, five more were
caught within 150 seeds.

Six breaks still went unnoticed:

| Break | Why | What catches it now |
|---|---|---|
| `S3.word`, `S14.giver` | Any write to the old owner fenced it before it could give a stale read, and no fault aimed at revocations. | Recipe `readers`. `S14.giver` takes a few hundred seeds. |
| `S4.lease` | The store drops a revoked partition by itself, so the break only slows a successor. | Drill `deposed-writer` |
| `S5.place` | A stale read must land on the start of another record. | Drill `swept-checkpoint` |
| `S14.handed` | A second guard: the steward runs one move of a partition at a time, and a takeover ends only when its CAS is settled. So none can land during a handover. | Drill `late-takeover`, which drops a takeover and so breaks that guard too |
| `S7.victim` | A second guard, below. | Breaking `S8.replay` too |

`S7.victim` lets the cleaner choose the segment that holds the replay point. Its survivors are copies of records
from before that point, which is right for any victim. The only harm would be to free it, and the list of dead
segments leaves out the replay point's whatever the checkpoint says (`S8.replay`). Later records in it are found
through the log's chain, not the segment table. So the break wastes a copy and no more. `S8.replay` does harm alone
too, so the pair counts only on a seed that `S8.replay` alone passes, which is weaker evidence than the others have.

Drills are weaker in another way: they have no store above them, so they show that one layer keeps its rule, not that
a client would suffer.

A second blind spot was that every fault was healed before service was checked. Leaving one in place, and asking
that errors name the damage, found bugs 5 to 9 within minutes.

## Bugs found

A seed means nothing after the code changes, so some are kept as tests. The rest have only the recipe that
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
| 16 | A read got "damaged" although nothing was | The owner had not heard that its checkpoint was committed, and its successor swept the old one | drill `swept-checkpoint` |
| 17 | **A memory node lost both copies of its superblock** | After a kill, a start trusted a copy that had never been synced, and overwrote the other | `two_kills_and_a_power_cut_leave_a_superblock` |
| 18 | Over 5 s to serve again, with a 1 s lease | The planner evicted a worker, but its one CAS on the cell never landed. It ignored that live worker for 2 s, and so did not resign when it was cut off itself | `an_evicted_worker_that_beats_on_is_a_squatter_until_its_cell_is_free`, recipe `aftershock` |
| 19 | **A worker that had admitted an old disk could be given its partitions** | See [old-disks.md](old-disks.md#a-witness-that-nobody-asked) | drill `short-log`, two tests in `old_disks.rs` |
| 20 | Clients of a refused home were sent to a dead node for ever | The plan changes owner only when it can read the root. The check had passed by luck: its clients never fetched the map first | recipes `flipped-bits`, `empty-disk` |
| 21 | `accept-loss` failed in a crowded pool | Its cycles met at the reserve, and the loser gave up | recipe `spilled-old-disk` |
| 22 | An append to a refused disk away from home hid the cause | It went on trying to settle under a healthy lease | recipe `spilled-old-disk` |
| 23 | A planner that was cut off took 3 s to resign | A change for large fleets counted only a failed link, which takes 2 s. It lived for half an hour | recipe `spilled` |
| 24 | **A key read as absent after a rollback** | Its record had been copied to the rolled-back disk. The marker that it had replaced was valid there, and passed for another key's record | `the_marker_that_a_record_replaced_does_not_pass_for_it`, recipe `spilled-old-disk` |
| 25 | Two nodes sent clients to each other for ever | The fix for bug 20 also completed moves, in a plan that could not be published because the only memory node was refused | recipe `flipped-bits` |
| 26 | No planner was ever elected, so no error named flipped bits | A flipped bit blanked the dead planner's cell. Its next occupant had a lesser generation, and followers took its beats for the planner's | `a_newcomer_in_a_dead_planners_blanked_cell_does_not_pass_for_the_planner` |
| 27 | Nobody planned for over 5 s | An election landed on a stalled memory node just as its winner was cut off from that node. The old planner stood down, and the winner never learned that it had won | `an_election_that_landed_on_one_member_reaches_the_others_without_its_winner` |
| 28 | **An old value was read after a rollback** | Both witnesses were cut from the disk during a takeover, and the heir had already replaced the note that they might have added to. See [old-disks.md](old-disks.md#a-witness-that-could-not-reach-the-disk) | drill `cut-witness` |
| 29 | A partition stayed damaged after `accept-loss` | A worker held it under no lease, so nothing told that worker that it had been mended | `a_damaged_partition_is_let_go_once_it_is_taken_or_mended` |
| 30 | After an old disk, `tenure check` found a segment in use that was not claimed | The rollback had outlived every witness. The disk was not refused, so `accept-loss` declined to run | drill `unseen-rollback` |
| 31 | After flipped bits, clients were sent to a dead node for ever | A rival took a damaged partition and died. The plan named the first holder, which still held it and saw nothing to do | the same test as 29 |
| 32 | `accept-loss` failed beside a running cluster | Heirs took each large partition back before it had been read | drill `contested-mending` |
| 33 | **`accept-loss` freed live data** | It swept by a checkpoint that it had failed to read, because an heir had replaced it | drill `contested-mending` |
| 34 | **Live data was freed after `accept-loss`** | An owner woke, and freed what it had judged dead in the lost history | drill `late-free` |
| 35 | Neither of two lost disks could be accepted | Each run stopped at the other's refusal | drill `two-losses` |
| 36 | An idle partition wrote 100 checkpoints a second | A segment with only unreadable records left was the best victim of every cycle | drill `rotten-records` |
| 37 | `tenure check` timed out on that partition, and so did `accept-loss` | It blamed a race whenever the checkpoint had changed. A record that is invalid under two checkpoints is now damage | drill `rotten-records` |
| 38 | **An old value was read after a restart and then a rollback** | The fix for bug 28 kept the owner from noting the new run for 1.5 s. See [old-disks.md](old-disks.md#a-witness-just-after-another-fault) | drill `cut-witness` |
| 39 | **The same, with a hanging connection or a silent keeper** | The witness waited for that before it noted or objected | drill `cut-witness` |
| 40 | **A full pool refused deletes for ever** | A survey listed reserved segments again while their claims were in flight. The list looked full, so nobody repaid it. We first guessed that cycles had eroded the reserve; logging the list's length showed that it never shrank | 400111487 at bd1c961; tests in `space/reserve.rs` |
| 41 | Nobody planned, and the slot map named a dead node for good | Bug 27 again, past its fix. Two workers won one term on different keepers. The higher ballot's owner had settled at an outpost under its rival, and followers passed on only higher terms, and only to keepers. With the fix, the seed's trace is the same until the last fault has ended | 801002600 at 5973526; `the_higher_ballot_of_a_term_…` |
| 42 | In a split, a joiner lost a partition twice a second, until a client had waited 5 s | A worker on the other side had the same cell, and its last plan told it to receive there. Each offer took their common lease word. One seed in 108,000 (1902003475 at 98f96ce) | recipe `lone-home` |

Bugs 26 to 31 were the seven failures of the long run at `3b95897`. Two first guesses about them were wrong. Bug 30 was filed as a
segment freed while in use, because the check said so; nothing had been freed, and the claim had been rolled back. Bug 31 was
taken for bug 26, which has the same symptom and did explain seed 70107722.

Any change gives a seed another history, so a seed that passes after a fix shows little. Seed 72708442 (bug 31) was replayed
on `3b95897` with the fix held back for 4 s. The two traces are the same until 2 s after the last fault; then the holders let go,
and it passes.

Reading the merge for bug 24 showed one more, which no seed has reached. An unreadable record stands in for older ones with its
hash, and overwriting its own key could drop it, leaving the others absent
(`overwriting_an_unreadable_record_does_not_make_a_key_with_its_hash_absent`).

Bug 14 was at first answered by giving those runs 6.5 s. That was the wrong fix, and hid how common it was: with the limit
back at 5 s, 38 of 4,521 seeds failed.

Bug 9 is a hole in S15 as designed: notes on other memory nodes lag, and a surviving witness had no way to tell
anyone. It now writes an objection on the disk itself. Bug 19 was what remained of that hole.

## Two copies

Whole clusters could say little until the control plane watched seats, and its heirs seldom race anyway. So `contest` runs workers
with none, through the same faults and the same checker. In 12 s a rule, it and three recipes caught 24 of the 35 breaks of C1 to C13. The
other eleven need three to five faults in one order, and have drills. Those are linear scripts that direct several workers, and leave the
verdict to the checker.

Three breaks had stopped doing harm. `S2` kept a marker's stamp, but an append of unknown outcome is now cut off and never settled in
place; it now makes generations recur. `S3.word` reached only the reserve's list, and is gone. `C5.giver` was placed in the store, behind
a second guard, and moved to that guard.

| | What happened | Cause | Kept as |
|---|---|---|---|
| 43 | Repair never ended, and new workers refused a replacement | They preferred the address that they were given, where the replaced disk still ran | recipes `contest`, `losses` |
| 44 | A worker could miss a declaration of loss, and every request for repair | It read notices on one keeper, and nobody tells a lost keeper. Found by reading, while looking for bug 46 | the same |
| 45 | An interrupted `repair --lost --address` could not be run again | Once announced, the replacement "held data". Without the address, it would have been declared lost itself | the same |
| 46 | A partition was called damaged | The worker had not heard of a replacement, so a root named a seat that it could not match | recipe `contest` |
| 47 | Puts waited for a frozen memory node | A cycle chose victims on it. Work waits for a node that lagged already when it began, so the cycle hung until the tail reached its limit | recipe `nodes-in-turn` |
| 48 | A read was answered ahead of an earlier, refused one of its connection | The first waited for a confirmation and was taken back. The second had read a write in flight, and stayed with that batch | recipes `moves`, `power-loss` |
| 49 | **`repair` ended, and called the pool whole, while writes had one copy** | The log had moved to a member that the root's record of its last check did not list, so that member's restart did not outdate it. A root that names a new member now says that it is unchecked | drill `unchecked-newcomer` |
| 50 | A loss could not be declared, because of "another loss" that had not happened | An heir read the batch in flight from either copy, and counted the one that had never got it as short. Two seeds in 4,304 | drill `batch-in-flight` |

Two `contest` seeds in 688 had the symptom of bug 49, and were overlooked among others. It came back as the reason why two breaks of C3 were "caught": a break changes a
seed's history, and so can lead it to any other bug. So read why each was caught. Both have drills now.

Bugs 43, 45 and 46 failed about one `contest` seed in 20 between them. Bug 48 took about 500 seeds, and was first put down to a pipeline that the network had split.

The check that no write is acknowledged in one journal was wrong three times. An attempt that is given up may reach one copy, and the next may
store nothing: another write replaced it in its batch, or its deadline had passed. And a token that is split between two records is first seen when a later
write of its hash carries it whole. Such writes are now excused.

The excuse was at first too wide: it covered conditional writes, all writes with deadlines, and any group in which some key was written twice. Now the same key must have been written again, or the deadline be near.
A delete carries no token, so only the read-back with one node dead checks its copies.

### The first long run with two copies

Of 92,056 seeds at `ec2260f`, 40 failed, and none by a lost or stale value. Ten were false alarms.

| | What happened | Cause | Kept as |
|---|---|---|---|
| 51 | In a split, two nodes sent clients to each other (also 3000266 at `b659f2b`) | A joiner had taken a worker's cell on a member that both sides reached. That worker took its rejected beats for a member out of reach, and sent away the clients of its own sibling | `a_member_where_a_rival_has_the_cell_…`, recipe `lone-home` |
| 52 | No new worker could join | The first keeper's disk hung. It answered reads, so it was never passed over | recipe `bad-node` |
| 53 | A handover, or a takeover that had lost one seat, never ended | The same disk held one of the two seats that were left | the same |
| 54 | Writes waited for good | They had chosen such a node while a second one lagged for a moment | the same |
| 55 | An owner that was cut from a memory node was replaced 2 s late | Its mark lapsed between the loss of the silent link and the failure of the next | recipe `mixed` |
| 56 | A marked partition found no heir | The heir dropped its case whenever the holder beat, and so never timed the other seat | `a_marked_seat_and_a_silent_predecessors_…` |
| 57 | **Keys were out of reach while one keeper was down** | Only that keeper knew of an added member, which held their other copy | recipe `mixed` |
| 58 | **The pool could not be opened while one node was down** | An interrupted `repair` had announced two replacements, and no later run marked them ready | recipe `losses` |
| 59 | Nobody planned | The last plan had another worker in the planner's cell, whose generation only a lost keeper knew | `a_planner_has_not_left_because_…` |
| 60 | Two empty disks were named in no error | Only pools of one copy looked beyond the seats | recipe `empty-disk` |
| 61 | `accept-loss` failed on a slow read | It took a node that lagged for one that was down | the same |

Bugs 52 to 54 are one kind. A node whose disk hangs still sends heartbeats, so no link is lost, and every wait for it needs its own way out.

The false alarms had four causes. A token that was split between two records seemed to be in one journal, so tokens are now written twice. A node was killed before
another's seats were trusted again. An emptied node that replaced itself was taken for retired. And a request that repeats a refused one, in a pipeline
that the network has split, cannot be told from a resend.

The search for an order in seed 24050129 of `migrated` was stopped after ten minutes, with 3,130 unanswered operations on one group. Clients now rest while the fleet is stopped.

## Near misses

A limit that one seed in 27,000 breaks is hard to test a fix against. So `run` names the seeds that took longest to
serve again, and a recipe (`aftershock`) does nothing but strike a small fleet with a 1 s lease just after it has
recovered. The slowest runs showed that the real limit was about 4.1 s. A client that asked the old owner just
before the map changed lost a whole time-out, because an owner that is cut off from its home cannot see its lease
revoked, and held the request.

| Change | Slowest `aftershock` run |
|---|---|
| The owner lets go once the plan names its heir; a receiver stops waiting when a takeover is ordered | 4.30 s of 1,147 |
| And a lost partition waits at most 0.5 s for its append | 3.89 s of 1,080, and later 4.37 s of 8,598 |
| And a `SCAN` or `DBSIZE` that waits for the pool no longer holds up a lost partition's requests | 3.87 s of 3,737 |

What is left is a chain of timers, when the node that is cut off is the planner: about 1.8 s to resign, 0.85 s for the
next planner to believe the cut, and the lease.

## What was run

About 60,000 seeds found bugs 1 to 18, on a changing tree and a busy machine. These runs of fresh seeds followed, about
ten minutes each:

| Commit | Seeds | Failures |
|---|---|---|
| 405c0c5 | 8,110 | Bug 20 |
| d60c679 | 6,596 | Bug 23 |
| 9016ef4 | 6,118 | Bug 23 twice, and the search that gave up |
| 21b0d58 | 4,806 | None |
| 2ba9eb4 | stopped early | Bug 24 |
| ddb06c5 | 10,667 | None |
| bc5d567 | 9,464 | One, which was the checker's fault |
| d63a45d | 11,041 | None |

The checker began new histories after `accept-loss` and forgot the writes that were still unanswered. A node had held
one, and ran it after the new history's first write, as it may. Unanswered writes of the last 8 s are now carried over.

The checker was at fault once more, in seed 352001112 of `old-disk` at `106ce4b`. An unanswered transaction of two `SETNX` found one
key expired and the other not, as their deadlines required. The search tried only both or neither, and now decides for each key.

Beside those, over 48,000 seeds ran under single recipes, mostly `aftershock` and those that damage a disk. Two failed,
by bugs 24 and 25.

Before release 0.2.0, these ran on a changing tree. About two thirds were under single recipes, mostly those that damage a disk.

| Commits | Seeds | Failures |
|---|---|---|
| 22fa644, with and without a second lost disk | 54,413 | Bugs 36 and 37 in one seed, and bug 38 |
| After those fixes, up to eba6ef9 | 147,463 | One, which was the checker's fault |
| a719ad2 to bd1c961 | 125,717 | None |

Few seeds reach a cell that beats at an outpost. So 6,142 more ran with blocks of two cells and four or five memory nodes, and
all passed.

Long runs of fresh seeds before the releases:

| Commit | Seeds | Core-hours | Failures |
|---|---|---|---|
| bd1c961 | 376,500 | 26.4 | Bug 40 |
| bb2e2e1 | 127,500 | 9.2 | None |
| bffe629 | 70,000 | 4.4 | None |
| 5973526 | 249,000 | 17.3 | Bug 41 |
| c184ba2 | 337,000 | 20.3 | None |
| 1ddccd3 | 32,000 | 2.7 | An any-key refusal took over 5 s in a split |
| 912f99c | 77,500 | 5.2 | 17 waits of over 5 s, from [a new rule for elections](flapping-links.md#loss-at-most-of-the-nodes) |
| 7f8695e | 143,000 | 10.0 | Two waits of over 5 s [under packet loss](flapping-links.md#overruling-the-planner) |
| 98f96ce | 108,000 | 6.8 | Bug 42 |
| de6b2a3 | 229,000 | 15.7 | None; the longest wait was 4.9 s |
| 5a85b60 | 144,000 | 11.8 | None |
| 7c5a4e2 | 4,304 | 1.1 | Bug 50 twice. A fault struck at every row of C8, and every step of a cut and a repair |
| b659f2b | 1,511 | 0.4 | A wait of over 5 s in a split (3000266), which was bug 51 |
| ec2260f | 92,056 | 20.1 | 40: bugs 51 to 61, and false alarms |
| 983c42a | 86,520 | 20.3 | Four, below. All 130 probes were reached, and all 80 sabotages caught. |

None of those four was a wrong answer or a lost write. One more process had not ended when the run was stopped, and is not counted.

- **62200929, bug 62:** `repair` never finished. A worker had replaced a lost seat on another member than the directory later chose, and nothing moved it again. Now a repair does.
- The other three, and the run that never ended, are [K19](bugs/K19-simulator-seeds.md).

## The model check

The model of timed leases, described below, went with them. That of seats makes each verb one step and keeps no messages in flight: a
late verb is a paused worker. With two writes and two restarts it had not finished after 40 s of processor time.

The first model had explicit lease renewals, and did not finish in a minute. Assuming the worst case, that every
lease was renewed just before it was revoked, brought it to 2.7 million states and about 7 s on two threads. Two
larger bounds were checked once: two faults (23 million states), and four epochs (27 million), each with one write.

It showed one thing that the safety rules had left unsaid. A receiver must not accept just any root that names its lease:
its own earlier takeover may land late, and it would then serve with no wait. Roots now say whether a giver wrote
them.

## What a run covered, at `ec2260f`

Three seeds in four keep two copies on 3 to 5 memory nodes, and the rest one copy on 1 to 4.
A seed also chooses 2 to 4 compute nodes of 1 to 3 threads, 1 to 8 partitions, segments of 4 to
16 KiB, a cache of 2 to 512 KiB and its policy, index hashes as short as 6 bits, and the speeds of the network,
disks and clocks. Then it:

1. loads the keys, and starts 3 to 7 clients;
2. injects faults for a few simulated seconds, and ends them;
3. may freeze one node, or cut it from the pool, and leave it so;
4. stops the clients;
5. with two copies, kills the fleet and one memory node, and reads every key back. If a disk has lost anything, it then runs `repair`, and
   does the same to any node;
6. kills every process, cuts the memory nodes' power, and reads every key back.

Clients pipeline string, counter, hash and expiry commands, `MSET`, `MGET`, `MULTI` and `WATCH`, with values of
up to three segments. Some use the any-key port, and some keep asking a node that has gone quiet.

| Faults | |
|---|---|
| Processes | Kills, power loss, freezes, joins, leaves, whole-fleet kills. A freeze or death can strike inside a turn: at a clock reading, a stamp, a socket call or a rare branch. |
| Network | Split and partial writes, latency spikes, one-way cuts, resets, splits, and links that lose packets or flap, with TCP's back-off or without. A verb can arrive seconds after its sender has died or seen a reset, and a reply can be late or lost. |
| Clocks | Rates 2% fast or slow. Wall clocks up to 2 s wrong, and jumping. Pauses that a compute node's clock does not count. |
| Disks | Stalls, failed syncs, lost and torn unsynced writes, flipped bits, empty disks, old copies, two losses at once. A new node may reach an old copy before its witnesses do. |
| Two copies | One disk goes back to any moment of its past, again and again, among the other faults. A memory node stays dead, frozen, slow, cut off or empty. Workers die or pause at each row of C8 and each step of a cut or a repair. |
| Operator | `accept-loss` and `repair` run beside the compute nodes, and may be interrupted and run again. A node is drained, or declared lost with or without a replacement, and may go on running. |
| Pool | Full, two thirds full, or gaining a memory node. |
| Control | Workers that take partitions from live owners. Rival planners follow from pauses and cuts. |

A **recipe** presses on one hazard. A seed picks its own; `--recipe` overrides that, and `run --help` lists them. In `contest`, workers
with no control plane take partitions from each other at whim, because the control plane's good sense hides most races between owners.

| Check | |
|---|---|
| Linearizability | For each group of up to three keys of one slot, so `MSET` and `MULTI` must be atomic. A connection's commands on a key keep their order. A search for an order that gives up is a failure. |
| Errors | A refused write is never read. An unanswered one happens at most once. No error claims damage where there is none. |
| Expiry | A key expires neither before some clock reaches its deadline nor after all have, and never returns. |
| Durability | The read-back after the blackout is part of the history. |
| Service | Every partition answers within 5 s of the last fault, at a client with a 1 s time-out. In the recipes `flapping`, `lossy`, `split`, `shared-home` and `lone-home` it must do so throughout 25 s of bad links. In a split, half of those clients go only where a slot map sends them, and the any-key port must serve a key on its home's side and name the home elsewhere. `run` names the five slowest seeds. |
| One bad memory node | The 5 s hold while it stays bad. In `nodes-in-turn`, where each fails in turn and no compute node does, no request waits over 250 ms. No error claims damage, and a node's seats are trusted within 5 s of its return. |
| Two copies | No write is acknowledged while it is in only one memory node's journal. |
| Full pool | Deletes work, and then puts resume. |
| Destroyed data | With one copy, or two empty disks, each read gives the right value or an error that names the cause. After `accept-loss` the pool is sound and serves. |
| Space | `tenure check` finds the pool sound. Once the memory nodes have restarted, no orphan or stranded free remains. |
| No copying | A key that is written once reaches no other memory node's journal than those of its copies, unless `repair` runs or space is low while a copy is out of reach (C11). |
| Verbs | A word that rivals count up never falls behind what any reply revealed. |
| Panics | None, with overflow checks and debug assertions on. |

Not simulated:

- TLS, and the operating system's sockets and files, including the memory node's disk threads.
- TCP's congestion control and lost acknowledgements. Real loss looks different, so the audit tests it too.
- Threads that interleave between two calls to the host.
- `tenure migrate`, and faults during `init`. During `accept-loss` the command itself is hindered, but no node or link fails.
- With one copy, further faults while a disk is old or empty, beyond those in the table. With two, a second old disk before the first is repaired.
- CPU time. No worker is ever strained, so balancing by work has only tests on real threads.
- Large fleets and pools. The board has 64 or 256 cells, and there are at most five homes.
- Splits whose sides share a keeper, or that cut a partition's segments from its home.

At commit `b659f2b`, 1,511 seeds from 3,000,000 ran for 0.4 core-hours, of the 20 of a full long run, and reached 120 of 128 probes.
No answer was wrong. One failed: in seed 3000266 of `lone-home`, with two copies, a key went unserved for 5 s. The longest other wait was 3.2 s.

`sabotage` caught all 78 breaks at commit `7c5a4e2`. The quick set repeats 54 of them, at least one for each rule.

### The model check

`crates/model` states the rules as two stateright models with three owners, in
which any node may pause at any step and a verb may land at any later time.

| Model | Bounds | States | Holds in all of them |
|---|---|---|---|
| Seats and confirmations | 3 epochs, 1 write, 1 restart or old disk | 1,491,795 | No lost write, no stale read |
| The same, with two heirs that bid one epoch | 2 epochs, 1 write, 1 restart or old disk | 133,370 | The same |
| Freeing | 7 changes of a header, 2 lost connections or restarts | 4,624,968 | A needed segment is never wiped |

Its tests also break the rules in 19 ways, and find a counterexample to each. Handover, runs and repair have only the simulator.
