# An archive, and a rewind

## The problem

A bad deploy overwrites trips at 18:03, and 18:02 cannot be had back. A standby has the bad writes within a second, and a restore undoes good writes too.
[The cursor](history-cursor.md) gives every saved batch. This is how those are stored and read back. [The result](../docs/internals/archive.md) must serve 16,384 partitions and 200,000 writes of 1 KB a second.

## The roofline

A complete history leaves the cluster once: 200 MB/s on the pool's links, and the same on the clients'. An object store takes perhaps 80 MB/s on one connection, with tens of milliseconds for each request, and charges by the request.
So uploads must be few, large and parallel. A rewind must read at least the names of all that changed since its base, and the values that it restores.

## The chain

The counts here are arithmetic.

| Option | Objects a second, idle and at the peak | Why not, or why |
|---|---|---|
| A chain for each partition | 16,384 | Requests would cost far more than the bytes. |
| 16 chains, each object with its data and 1,024 cursors | 16 and 16 | The first design. An idle cluster makes ten million objects a week. One chain's uploads are serial, so a hot partition is limited to one connection. The coverage is the least of 16 states. |
| One chain of small commits, which name packs | 1 and about 26 | **Chosen.** Packs go up side by side, and one create decides. Packs of a lost race are garbage, so their names carry the commit's number, and go with it. |

All 16,384 cursors are about 700 KB. A commit has only those that changed, and has them in a pack, so a rewind's walk over commits does not read them.

## Bases

| Option | Why not, or why |
|---|---|
| Objects of their own, aligned by `SNAPSHOT WITHCURSOR` | The first design. Cursors cannot be compared, so a renewal's cursor cannot be found in a log that is already being read. It would need a second reading of the log until the two meet. |
| Portions in the same chain, with the log laid over them | **Chosen.** A batch has whole states, so applying one that the base includes changes nothing. Only the first second that a base serves must be known (H7). A reader of the chain meets bases in order. |

**Wrong guess.** That second was first to be the cluster's time after the snapshot. But H6 can raise a batch that the base includes above it. A rewind would then lay earlier batches over part of that one, and split a transaction. It comes from the floor instead.

Batches from before a gap must not be laid over a base from after it. A number for each stretch settles that without any order of events within a commit.

## Who polls

The tools' client sends to all nodes and then waits for each, up to 6 s. One frozen node would stop all reading for longer than a hold lasts under load. So each node has a thread, and an answer counts only if its cursor is still the partition's.

## Finding what to rewind

| Option | Why not, or why |
|---|---|
| Compare the time's state with the cluster's | It needs no history after that time, but reads every matching key of the pool. **Kept for partitions with a gap** (H10). |
| The archive's later indexes alone | It misses the last seconds, or everything if the archiver is down, which is likely in an incident. |
| Those, and the cluster's logs from the archive's cursors | **Chosen.** The same reading then shows which keys clients write meanwhile (H11). A version cannot, since it sometimes changes without a write. |

A map of one partition's keys would have been simpler than sorting, but grows with the data when partitions are few. All values are fetched before the first write, since damage must stop a rewind before it begins. That costs temporary space.

## Why readers met gaps

The simulator's drill of faults told its reader of a gap in 74 of 100 seeds. The guess was that holds were too small. A log line at each cause showed otherwise: **all 134 gaps came after a new owner had expected no reader**, and none after a hold had been ended.
The last stamp was in the checkpoint, or the partition had not been written since the reader came. That is what a node meets when it joins.

| Change | Seeds with a gap, of 100 | Gaps |
|---|---|---|
| None | 74 | 134 |
| A stamp after each cycle's snapshot with the next batch, or at the next request | 29 | 35 |
| And at once, as the cycle begins (H12) | 5 | 5 |

Those five also follow an owner that expected no reader. The drill has one partition and a new worker for every move, and its reader stays away in a third of the rounds. A real worker needs a stamp in only one of its partitions.

| Other options | Why not |
|---|---|
| A flag in the root | It needs a level, so a pool that has not been migrated would keep its gaps. |
| Look the stamp up in the index | A read in every move of a join, also in clusters with no reader. |
| Every new worker expects readers | Those clusters would hold and stamp at every join. |

With H12, a small evening had no gap, but three holds of the archiver were ended: two because a memory node was crowded for a moment, and one at the limit just after a move.
A pool of 1.5 times its data is near crowded all the time. So holds are now **narrowed** there, to what a reader at work has yet to read, and end only when puts would wait or at twice the limit.

Giving up a hold one segment at a time was rejected. A reader that had gone would then keep its worker at the limit for five minutes, at the cost of those that remain.

## Measured

All of this ran on four cores of a busy 32-core machine, which the nodes, the load and the tools shared, with the dev profile and an archive in RAM. Times are hints.

`scripts/measure-rewind.sh`, once for each size, with two copies in RAM:

| Keys of 1 KB | Rewound | First copy | Rewind | Rewind's peak memory | Archiver's |
|---|---|---|---|---|---|
| 1 million | 100,000 | 5 s | 4 s | 263 MiB | 212 MiB |
| 10 million | 1 million | 44 s | 35 s | 289 MiB | 232 MiB |

Of those 35 s, about 15 went on fetching: every tenth key was wanted, so every block was. Writing took 14 s.

Two evenings of 3, 6 and 12 nodes, with a kill and a freeze, 400,000 keys and a peak of 100,000 requests a second: no gap, no uncovered second, and a lag of at most 2 s. The archiver took 4.7 s of CPU for 680 MB in each.
The first was before holds were narrowed.

With 16,384 partitions on only two nodes, and no writes, the archiver took a third of a core and 41 MiB, and a node 0.7 of a core in all. That bounds a request at about 85 µs. The archive grew by 70 bytes a second.
A rewind of 50,000 keys there, three to a partition and through a gateway, took 29 s.

One whole evening on 16 cores, peaking at a million requests a second, after a flood of 350,000 writes a second, had 21 gaps ([B680](bugs/B680-gaps-at-full-rate.md)). It served 44,600 requests for each second of the servers' CPU, and about 43,900 in two runs without the archiver.
The archiver took 37 s of CPU for 6.5 GB. The host withheld 30 s of CPU in that run and about 3 s in the others, so its latency says nothing.

**Not measured:** what the archiver costs the rate that an evening holds, and a distant object store.

## Why holds ended

[B680](bugs/B680-gaps-at-full-rate.md) was traced at a quarter of its size, with the same ratio of writes to pool: 500,000 keys of 1 KB in 64 partitions, and a peak of 25,000 writes and as many reads a second.
One node became two and then four, with the kill, the freeze and the shrink, after a flood of 8 s. Nodes, load and archiver shared five cores, with the dev profile and all data in RAM. The host withheld up to a third of the CPU time, so every run was late, and counts vary with that.

[A log line](../experiments/why-holds-end.patch) at each cause gave 170 endings, and 20 gaps:

| What was ended | For a member that was tight or starved | For the worker's limit |
|---|---|---|
| A new owner's five seconds of keeping everything | 75 | 63 |
| The archiver's own hold | 28 | 4 |

**Wrong guesses.** The limit was thought too small, and moves were thought to outrun the archiver. But it had reached every new owner before anything was ended there.
Its holds kept 1 to 11 segments, and no put was waiting when any of those 32 ended. The limit was used up by new owners, which kept their cycles' old victims.

The trace also showed holds whose reader had been silent for nearly a second, in busy partitions. A long reply was followed by a pause of 100 ms, whose short reply was followed by a whole second. The pause now follows the log's rate.

| Build, one run each | Gaps | Seconds uncovered |
|---|---|---|
| Before | 20 | 10 |
| H23, but a hold still ends on any short member | 4 | 1 |
| H22 alone. The host was at its slowest, and the run was cut off during its final check. | 5 | 6 |
| Both | 0, and no hold was ended | 0 |
| Both, even intervals, and a starved member that is not tight ends no hold: as released | 0 | 0 |

The even intervals were not measured by themselves.

| Other options | Why not |
|---|---|
| A higher limit | It ended 4 holds of 32. |
| End a hold only once puts wait | They would then have waited for a reader. And they also wait where ending a hold gains them nothing. |
| The cleaner spares unread segments | A stalled reader would then keep garbage that no limit counts. |
| The first reader always ends a new owner's wait | A rewind beside the archiver would meet gaps in a pool with plenty of room. |

The drill `late-reader` notices H23's sabotage at its fourth seed. H22 has only unit tests, since no drill keeps a member tight without exhausting it.

An independent acceptance script passed three times of three after these changes. It rewinds about 31,800 strings, fields and members under load, after two kills of nodes and one of the archiver.

## Two quick moves

The test that kills archivers while nodes fail left a second uncovered in 3 of 9 runs on busy cores. Each time, a takeover had been followed within 0.6 s by a move that evened the fleet.
The third owner could not vouch for the first one's last batches, since the second might have written some with no stamp.

A run's boundary cannot show where a stay ends, because a handover goes on in the same segment. So the second owner says it (H13): it stamps as it begins to serve, and a bit in the stamp says that it has written nothing without a time.
That costs one small batch for each move, and only while there are readers. The test then passed 44 times of 44.

The new check in the drill failed in 11 of 500 seeds, for another cause. A new owner knows the inherited log only by hashes, and looked at the newest record with the stamp's hash. That can be a client's key. It now looks past those. With that and H13, the drill tells of a gap in 8 of 700 seeds.

Owners that know of no reader became so rare that the sabotage `H2.stay` took 218 seeds to be noticed. The drill now makes one, by a checkpoint from outside, and it takes two or three.

A second can still go uncovered if the second owner dies before its stamp is saved, or if a reply ends between the two stamps.
