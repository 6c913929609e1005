# Migrating a pool in place

## The problem

Formats 1 and 2 have one root for each partition, packed with no room to spare. Format 3 needs three seats of twice the size. A
backup and restore would take a second pool and an outage that grows with the data, so the pool has to change where it lies. The
old workers read the superblock only when a memory node restarts, so a new version number does not stop those that are connected.

## Options

Only the chosen one of each was built.

| Question | Chosen | Instead of | Because |
|---|---|---|---|
| Where seats go | In ordinary segments, listed by an index | Moving the segments up | No value moves. A full pool still has its reserve. |
| Old footers and manifests | Read as they are | Rewriting every checkpoint | The key's length tells the two apart, and the cleaner replaces them in time. |
| The old log | One closed run | An open run for the first heir to settle | An old log crosses memory nodes, and an heir walks one copy. |
| Second copies | `repair`, afterwards | Copying during the migration | The outage would be 33 s and not 1.1 s in the first pool below. |
| A record of progress | None but the superblocks | A journal of steps | Every step is a CAS that fails harmlessly if it has been done. That also makes rivals safe. |
| The ring, with one copy | The founders | All members | A format 2 partition keeps its seat beside its data, and so depends on one memory node. |

An old owner is stopped by **freezing** its root: a version that it takes for damage. Only then is its log re-stamped, or it could take the
partition back and append after the end that the seats record. A frozen worker of a one-copy pool of format 3 understands the new seats, so
a root with another number of seats than the worker's layout is never chosen.

## Measured

The dev profile, on 32 cores with a load of about 60 from other work, one run each. Values were 1 KB, and each key had
been written three times on average. An old compute node was frozen throughout, and when woken it refused both a write and a read.

| Written by | Memory nodes | Keys | `migrate` | `repair` | Wrong, before and after killing a memory node |
|---|---|---|---|---|---|
| 0.2.2 | 4 × 512 MiB | 700,000 | 1.1 s | 33 s | 0 |
| e19b724 | 10 × 96 MiB, in two stripes | 300,000 | 1.1 s | 13 s | 0 |
| 0.2.2 | 3 × 96 MiB, just within the limit of 80% | 110,000 | 1.2 s | 15 s | 0 |

Of that, 0.6 s is watching for compute nodes and 0.26 s is the old lease. The rest grows with the number of segment headers, which are
read three times. A pool of e19b724 that had been filled until puts were refused was denied two copies, and took 1.05 s to migrate with one.

## What failed

The first estimate of the data added each checkpoint to its log. After keys had been deleted, as the refusal advises, it still refused, because
the deletes were in the logs. It now reads the index pages when the quick estimate is too high.

A crash at each of about 200 steps takes minutes, so the usual tests try one in 20, from a random start. `cargo test -p tenure --test cli --
--ignored every_step` tries them all.

## Old disks, before the repair

The design had a migrated pool keep its witnesses (S15) until every segment has two copies. It needs none. What has one copy is never written again, and
it reached each disk before that disk's finished superblock did. So a disk from after the migration has all of it, and one from before is refused by its superblock.
Witnesses would only have refused harmless old disks, whose newer data has a second copy. The simulator's recipe `migrated` rolls a disk back again and again in that time.

The danger was *inside* the command, which nothing had simulated. Both of these lost acknowledged writes silently:

| What happened | Now | Break |
|---|---|---|
| A memory node came back on an old disk while seats were being written. Its short logs became the roots, and stayed so when the right disk returned. | A run uses only the boots whose history it checked, and stops when one ends. | `C2.migrate` |
| The next run accepted that disk, because the notes lacked the last writes of workers that had been killed. | The command notes every disk's history before it changes anything. | `S15.migrate` |

A disk that is lost for good in that second leaves a pool which no release opens. That is why the upgrade begins with a backup.

## The steps as built

1. One CAS on member 0 **raises** its superblock and directory, which fixes the copies and zones. The others follow. No release opens a raised disk.
2. Each member gives its first free or reserved segments to a seat table.
3. Each old root is frozen, the end of its log is re-stamped, and its seats get a root whose only run is closed there.
4. Every lease word and board word gets a new stamp, and one lease of the old format is waited out.
5. The seat indices overwrite the old roots, and then the superblocks are marked finished.

Going from one copy to two takes the same steps, with the lone seat as the old root. A damaged root or log stays damaged, for `accept-loss`.
