# Long mutations go straight to the image

## The problem

Saturated with uniform `SET`s, four memory nodes wrote 1.9 to 2.2 GB/s, which is all that their disk takes, for 200,000 to 227,000 puts a second.
Each byte went to the journal and again to the image. [An earlier attempt](writing-once.md) lengthened the journal, so that blocks are replaced before they are due, and gave up at a third of the array.

## Choosing from a trace

One node's mutations were recorded through six laps of its 1,480 MiB, in a pool of 1.5 times the data, and replayed through a model of the ring (`experiments/disk_bytes.rs`).
Their sizes have two humps: appends of 1 to 16 KiB, and the cleaner's whole segments, which are 44 to 49% of the bytes. Disk bytes for each byte received, uniform / Zipf:

| Usable journal, in arrays | 0.25 (as it was) | 0.5 | 1.0 |
|---|---|---|---|
| All through the journal | 1.96 / 1.64 | 1.91 / 1.44 | 1.12 / 1.28 |
| From 32 KiB in place | 1.52 / 1.12 | **1.06 / 1.05** | 1.02 / 1.03 |

Neither half is enough alone. Survivors live long, so they push the short-lived appends out of the ring; without them half an array outlasts an append.
So the journal is now two thirds of the array, of which three quarters are usable.

## Options

| | |
|---|---|
| Write the blocks beside the commit, and check their checksum at a start | On paper. Every commit would wait for those bytes and a second sync, and the last batch's blocks can be overwritten by the next |
| A log and no image, with a cleaner of its own | On paper. It needs no more disk, but every directory would be rewritten |
| A flag on the verb, set by the cleaner | On paper. It changes the protocol, and does nothing for large values |
| **Write and sync the blocks first, and then commit a short mutation that names them (D1)** | Built. Commits get shorter, and a start checks nothing new |

A node places only while its trickle is behind, so a lone write never pays the second sync. The trickle now yields to commits: at 32 MiB/s it had copied blocks that were about to be replaced.

## Measurements

12 compute and 4 memory nodes on 16 cores of a quiet machine with one disk; 2 million keys of 1 KB; three alternating runs of 3827d65 and 2ff1a56, with steps of 5 s.

| | Before | After |
|---|---|---|
| Disk MB/s at 700,000 requests a second, a tenth of them `SET`s | 400 to 450 | 260 to 330 |
| Disk MB/s, saturated with uniform `SET`s | 1,800 to 2,290 | 900 to 1,390 |
| Those `SET`s, thousand a second | 201, 227, 217 | 195, 203, 246 |
| Their p50 and p99, ms | 36 to 40; 58 to 70 | 8 to 9; 250 to 459 |
| `GET` p99 at 400,000, ms | 21, 4.4, 4.6 | 3.0, 7.7, 2.6 |
| At 700,000 | 23, 7.8, 233 | 6.8, 5.9, 3.8 |
| At 1,200,000 | 217, 156, 56 | 113, 16, 8.2 |

**We expected the rate to follow the bytes, and it did not move.** [Something else limits it](cycles-at-once.md).

## Tests

Seven faults were put into the code by hand, and the crash test caught six. It missed the writing of a placement that is already spoiled, which needs write-back to overtake the queue.
The simulator catches a missing sync and a block that is not blank. It has no rivals for one segment, so only the crash test covers spoiling.

A second reading of the whole crate, by one who had not written D1, found no way through it. The spoiled placement now has a test of its own. The crash test's disk was too kind in two ways, and is no longer:
a sync covered writes that began after it, and a sector that was written twice could not be left as the first write had it. That reading also found [an older fault](bugs/torn-batch-returns.md).

## Left

The first lap of a journal beyond its 512 MiB of zeros: a commit took 95 to 99 µs there, against 51 to 69. A node of over 6 GiB has less than two thirds, and moves toward the table's first column.
