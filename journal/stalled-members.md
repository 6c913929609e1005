# A memory node that stalls for a moment

## The problem

A write needs both members of one pair, and a log left a member only once a sync had taken 60 ms. With memory nodes stopped for a fifth of their time, half of the capacity was left.
[The verdict of slowness](slow-nodes.md) needs a fifth of a member's beats to be late, so it misses a member that stops for 20 ms in every 100: it named one in one seed of eight. `SET` p99 was then 17 to 21 ms for good.

The aim was a p99 under 10 ms from the first such stop, with no stored value copied, no change for the worse when all members stall, and pools of 513b6629 unchanged.

**The design below is built, and is not in the product.** It is [a patch](../experiments/dodging-stalls.patch), for [these reasons](#what-is-left). Only the model is merged.

## Options

All on paper, at full size: 16,384 partitions, segments of 128 KiB, and 200,000 writes of 1 KB a second. A partition then fills a segment in 10 s. `h` is the hedge's delay, 1 ms or two usual syncs, and `s` is a sync.

| | Shorten the lag's 60 ms | **Dodge: cut at once** | A spare run on the third seat | Parked runs on all three pairs | Three copies |
|---|---|---|---|---|---|
| A late write takes | 2`h` + 3`s` | 2`h` + 3`s` | `h` + `s` | 2`h` + 2`s` | `s` |
| Bytes for it | as a dodge, in every partition of the member | about 200 KB, once for its partition | 1 KB | 6 KB | none; half more for every write |
| Space | | half a segment on two nodes, until cleaned | 2 GiB | 4 GiB more | half more |
| An heir reads | as before | one more opening | one copy, and must fence and read the spare | as a dodge | two copies of three |
| All are uneven | each lags in turn | no gain | waits only while two of three stall | gains, and cuts often | as the spare |
| A shared disk stalls | cuts every log | no verdict | sends late batches a third time, to that disk | no verdict | no change |
| Format | same | same | new level | new level | new pool |
| C6 to C9 | same | same | all change | C7 | all change |

**A shorter lag** is an outage to the rest of the code: cleaning avoids the pair, checks give way, and it lasts for at least half a second.

**A dodge** closes the run while it claims a segment on the other two seats, writes the batch there, and names the new run: three syncs. It sends two claims, the batch and two roots, and two more roots when the log goes home, in all about 10 KB.
The rest is the cleaner's, which may copy the segment that was left: on average 64 KiB read and 128 KiB written. Survivors stay on their pair, so promise 3 holds.

**A spare run** is 200 times cheaper for each late write, and is the only one of these, but for three copies, that helps when every member stalls. If each does for 1% of its time, a write waits 2% of the time with a pair, and 0.03% with any two of three.
At 20% that is 36% and 10%. But an acknowledged batch is then on one copy and the spare, and everything that takes "saved" to mean "on both copies" changes:

- An heir keeps the longer of two trusted copies, not the shorter. With one copy it must fence the spare too, so the spare's boot must be in the root (C4, C8).
- A cut must first append again what only the spare backs (C7), and needs room for that in a full pool.
- A refusal by both copies is final only if the spare has refused too (C9).
- Reads must not take the late copy for a bad one, and a checkpoint must not pass it (C10, C13).
- Partings, erasing and salvage must know the spare (C24, C27, C28).

**Parked runs** would start a run in the middle of a segment that an earlier one left. A run is named by its first segment, and footers and the cleaner assume that a segment has one run.

I chose the dodge. It is enough for one member, and changes only *when* the existing cut happens. **It does not cure stalls that multiply over many members.** That needs the spare run, and whether it is worth its rules depends on how often rented machines stall, which has not been measured.

## How it decides

- **A race, not a timeout.** A batch that is late by `h` has its pair and the third seat each sync once. A member has stalled if the other two finish and it takes twice as long, and at least `h`. A busy worker reads all three answers late, and blames nobody.
- **Only logs that meet the stall move.** The others stay, so by arithmetic a stop of 20 ms cuts about a fifth of the member's partitions at full size.
- **The stall is remembered for 2 s,** but only for new segments. Without that, a busy log would go home with its next segment, and be cut at each stop.
- **A log earns a dodge for every four segments that it fills, and saves three.** So dodges add at most about a fifth to the log's bytes, and a quarter to its segments. At full size a checkpoint is due after 10 segments' changes or 16 segments, so they add none.
  The three saved are 6 GiB in all. That pays for one late write in 500, which is why it cannot keep up with members that all stall.
- It needs three trusted seats, room on the other pair, and a median member that takes under 7.5 ms.

A wrong guess: I first judged each race by itself. When one disk stalled under all members, they resumed up to 5 ms apart, and two seeds of three cut logs for that. When each stalled at random, logs spent all that they earned, and p99 was 27 to 36 ms against 29 to 31 without.
So a member is now held to the slowest that the second has lately been, as for lag.

## In the simulator

The patch's `stalls` drill has three members, eight partitions, segments of 64 KiB, and 1,500 writes of about 2 KB a second. The ranges are of seeds 0 to 2, and "without" is the sabotage `C54`.

| Stopped for 20 ms in 100 | p99 without, ms | With | Dodges |
|---|---|---|---|
| None | 2.0 to 2.9 | 2.0 to 2.9 | 0 |
| One member, for the first 1.4 s | 21 to 23 | **2.1 to 3.1** | 4 to 6 |
| The same, for the next 4.2 s | 21 to 22 | **2.1 to 3.0** | 3 to 5 |
| A disk that all share | 23 to 26 | 23 to 26 | 0 |
| Each in turn | 21 to 22 | 21 to 22 | 26 to 39 |
| Each at random | 28 to 31 | **29 to 38** | 21 to 33 |

Bytes sent for each write rose by at most 4.5% in any spell. With no limit on dodges, one seed's "each in turn" had 365, sent 28% more bytes, and gained nothing in p99.

The quick set passed, with the three new sabotages. So did 1,852 seeds of all recipes with two copies, of which 1,271 had a dodge, since a hook also dodges prompt copies.

## What is left

- **The drill fails one seed of 40** (28, with p99 18 ms). A second member lost one race by chance, so all three pairs had stalled lately, and logs went home to the one that stuttered until they had no dodges left.
  Ranking members by the length of their last stalls should mend that: keep a `Slowest` for each, and put it in `Tardiness::StalledLately`. That has not been run.
- **p99 is worse when all members stall at random.** The cause was not traced. A log that moves may meet a second stall.
- **No real process has run it.** Each append now sets a timer of about 1 ms, and a saturated pool on one disk may give verdicts that the simulator does not. Compare the main mix and pure writes, and watch `log_cuts`.
- Tests of real processes that expect segments on the first two seats may fail on a busy machine. The upgrade from 513b6629 has not been run either, though no format changes.
- Followers that a cut leaves out are appended again one at a time, so a hot partition's eighth waits seven more syncs.

## The model

`crates/model/src/runs.rs` has three seats, an owner that may cut or give up a new run at any step, batches and roots that land at any later time, and heirs that go by any two seats and either copy.
It checks that an heir serves every acknowledged batch and no refused one, that two heirs serve the same, and that all of it is on two disks. It found no fault in C6 to C9, and finds each of twelve flaws.

| Batches | In flight | New runs | Heirs | States | In CI |
|---|---|---|---|---|---|
| 3 | 3 | 1 | 1 | 1.4 million | yes |
| 2 | 2 | 2 | 1 | 1.6 million | yes |
| 1 | 1 | 1 | 2 | 0.6 million | yes |
| 3 | 2 | 2 | 1 | 11.7 million | no |
| 2 | 2 | 1 | 2 | 6.0 million | no |

It has no restarts, no batch that spans segments or is kept in place, no freeing, and no writes by an heir's clients.
