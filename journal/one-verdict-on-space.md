# One verdict on free space

## The problem

A worker asked separately whether a member was tight, starved or crowded, whether cleaning paid, and whether a shortage was lasting or hopeless. The answers lay in five files, each with its own clock readings,
so none could be tested without a real pool and real sleeps. The store then guessed from how long puts had taken whether they had waited for room.

Cycles that run in slices made that urgent. Such a cycle holds its claims for longer, its worker takes the member for tight, and puts wait for a cycle that is resting.

## The choice

| Option | Outcome |
|---|---|
| One ordered level, from ample to full | Dropped on paper. The states are not ordered: a member is starved for 1 s after a fruitless search, and tight for only 50 ms, or puts would wait for credit that no cleaning earns. |
| New, simpler thresholds | Not tried. About 18 bugs set the present ones, and two attempts at another reserve failed. |
| **One pure function, with the same thresholds (S179)** | Chosen. With that change alone, 24 seeds of `brimful` ran the same 140,566 operations as before. `full-pool` and `crowded` passed as many, with 0.02% and 3% of difference. |

Two measurements stay outside, because they read manifests: how dense the segments are during a repair, which is an input, and whether the pool is overfull, which is asked only once the verdict's patience has run out.
The store still times its puts, since turns cost throughput. But it now takes turns only if a put really waited for a cycle.

**A trap.** The density was measured lazily, from the partitions' logs. Once every question went through one function, a log that asked while it was being changed would have aborted the process during a repair.
Reading found that, and no test. The patrol measures it now, so the verdict borrows nothing of a partition.

## A cycle's claims (S180)

| Option | Outcome |
|---|---|
| Count none of a resting cycle's claims, until 3 ms after it ends | Frees take two commits, which have no bound. And a repair's cycle frees nothing on the members that it claims on. |
| Count every free as soon as it is sent | It would change when a full pool rations. |
| **Count claims as free up to what the cycle frees on that member, until those frees land** | Chosen. A member that is tight or starved gives no advance, so a full pool is judged as before. |

## The log's next segment (S181)

It was claimed with an eighth left, which under load is less than one commit. Claiming at half would leave half of all idle partitions with an empty segment, in place of an eighth, and small pools have few to spare.
So the lead is a time, at the pace of the last segment. It also hides a wrong "tight" of under 50 ms: the early claim is refused, and tried again after the next batch.

At first a crowded member got no early claims. But a pool of 1.5 times its data looks crowded about a twentieth of the time, so only a tight or starved one is excepted.

## What the simulator shows

`steady-overwrites` has two workers, and four members of 2,048 segments that hold 1.5 times the data. Its logs claim about 13,000 segments.

| | Batches that waited for a claim | Seeds in which a claim was rationed | Seeds in which a put waited for a cycle |
|---|---|---|---|
| Claims with an eighth left, one seed | 1,371 | 1 | 0 |
| Claims 50 ms ahead, 24 seeds | 0 to 5 | 4, up to 9 times | 1, 6 times |

**The aim of never rationing was missed.** With three members, 2 seeds of 24 rationed. Both came just after new segments had been shared out anew, so the balance is the next suspect.
The drill bounds all three counts together. It does not show the advance's worth, since its cycles are short: with a disk of 2.5 ms, one seed rationed 4 times without advances, and never with them.

`many-small-deletes` once left deletes waiting while a member was down, as in B37. That was 1 seed of 852, and 1,064 seeds of the old code never did. The cause was not found.
Every member was starved by then, so neither S180 nor S181 was at work.

## Deadlines in a full pool

`EXPIRE` stores its value again, and a first deadline can lengthen a record by 16 bytes, which no cleaning repays. A drill gave deadlines to small keys until they were refused, killed a member, and deleted everything.

| What such writes may borrow of the room for deletes | Seeds in which deletes then failed |
|---|---|
| Nothing, as today | 0 of 100 |
| A quarter | 0 of 98 |
| Half | 2 of 42 |
| All | The first, before any member died |

So that room is also what takes in a dead member's indexes. Renewals get the quarter (S182). On the present commit path, 200 more seeds of `renewals-in-a-full-pool` passed.

In a real pool of 72 MiB that was full of 20 KB values, about 210 to 280 were given deadlines before `OOM`, in two runs. After 8 s of cleaning, 155 more were, through a gateway. Deletes went on.
