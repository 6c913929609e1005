# How a memory node commits, and how often a byte reaches the disk

## The problem

Half of all `GET`s on a multiplexed connection wait behind a `SET`, so a commit's latency is the store's. The disk commits in 0.2 ms,
but commits were spaced 1 ms apart and carried the cleaner's bursts whole. And every byte went to a 64 MiB journal and at once again
to the image. With two copies, 800,000 puts a second would take over 6 GB/s.

## The roofline

| | The least | Before | Now |
|---|---|---|---|
| A frame | a wait, a receive, a send | the same | the same |
| Copies of a short read's bytes | 1, to the socket | 2 | 2 |
| A commit's system calls | 1 synchronous write, 2 wake-ups | a write, a sync, 2 wake-ups | the same |
| Passes over a written byte | 2 copies | 4 copies, 1 checksum | 3 copies, 2 checksums; a fourth copy if it is written back |
| Disk bytes for each byte sent | 1 | 2 | 1.06 to 1.5 |

With `examples/load.rs` on a crowded machine, polling off, three runs: a frame with one read costs about 30 to 37 µs, wake-up
included; each further 8-byte read in it 0.15 µs; and a commit with its frames about 0.2 ms. In a cluster's profile 81% of a node's time is
in the kernel and 15% in its own code. So the read path was left alone: only fuller frames can make it much cheaper.

## Options for the bytes

1. **Write long appends in place**, and journal only a note of them. Not built. A scattered write costs this disk about 14 µs, as much
   as 40 KB in sequence, and appends are 3 to 30 KB. Only the cleaner's share would have gained.
2. **A log and no image.** Not built: cold data needs a second cleaner, and every directory would have to be rewritten.
3. **A journal longer than the array, with lazy write-back.** A segment lives for about one array's worth of writes, so a journal of
   1.5 arrays outlasts most. It costs disk space, and an index so that a start need not read it all.

Option 3 was chosen. The journal grows only under load and where there is room, so no node needs much more disk than before.

## Measurements

Four memory nodes of 1.5 GiB and twelve compute nodes on 16 cores of a quiet virtual machine, with one disk; two copies of 2 million keys of
1 KB in a pool of 1.5 times that. Uniform `SET`s, 8,192 outstanding, in steps of 3 s. The first step, before cleaning, is left out.
`experiments/commit-variants.patch` has the switches.

| Variant | Runs | Thousand puts/s, by step | Disk bytes for each byte put, a copy | Disk writes/s |
|---|---|---|---|---|
| Before (6c81301; another sitting, polling off) | 2 | 158, 162; 143, 153 | 4.7 to 5.4 | 27,000 to 30,000 |
| No growth | 1 | 26, 203, 218, 189 | 4.7 to 4.8, but for the first | 27,000 to 32,000 |
| No growth, no shares | 1 | 50, 15, 9, 34 | | |
| **Growth and shares** | 2 | 85, 156, 142, 194; 224, 169, 198, 240 | 2.9 to 3.9 | 6,000 to 10,000 |
| Growth, no shares | 2 | 298, 198, 203, 182; 234, 93, 199, 369 | 2.7 to 3.6 | 6,000 to 14,000 |
| Growth that writes its zeros first (polling off) | 2 | 13, 236; 1, 57 | | |

- **The aims, 800,000 puts a second and 2.5 bytes, were missed.** Compute nodes send 2.3 to 2.5 bytes for each byte put, where 1.9 was
  expected, and in these first laps write-back still added 20 to 50%. On a pool a quarter the size, after more laps, it added 7 to 14%
  (2.4 to 2.8 bytes, against 4.8 to 4.9).
- **Fewer bytes did not make this disk faster.** It took 1.9 to 2.1 GB/s with the short journal, and mostly 1.0 to 1.5 with the long one.
  Its host probably caches a small ring. Growth is kept for the bytes, which a disk that is really written pays for.
- **Steps under 60,000 with quick commits are a collapse when the pool first fills.** Each memory node then gets up to 3.6 million reads a
  second, twenty times the usual. It happened with and without growth, shares and zeros. Its cause was not traced.
- A node of 1.5 GiB that was killed under 430 MB/s of appends answered after 124 ms (45 ms before), on the crowded machine.

## Latency

400,000 requests a second, 90% `GET`s, multiplexed, straight after the steps above. Each figure is one run, in ms.

| Variant | `SET` p50 | `GET` p99 | A commit |
|---|---|---|---|
| First sitting, polling off: before | 3.6; 2.9 | 12; 10 | |
| The same: no spacing, shares, growth | 4.2; 3.0 | 13; 13 | 0.98; 0.76 |
| Second sitting, later compute nodes: growth and shares | 8.4; 1.9 | 311; 8.7 | 2.0; 0.68 |
| The same: growth, no shares | 9.2; 1.6 | 28; 3.8 | 2.1; 0.62 |
| The same: no growth, with shares and without | 1.7; 4.0 | 3.7; 24 | 0.62; 1.3 |

A prototype that does only the unavoidable work had 0.83 and 1.6 in the first sitting. So **no gain in latency was shown**, for the end of
spacing or for shares: the runs differ more than the variants. The four nodes used 3.9 cores in every row, for about 150,000 reads and 18,000
mutations a second each, so their frames were nearly empty. Both changes are kept because they remove waits that are there by construction.
The two slowest runs had grown journals, so growth may cost latency on this disk.

**Two commits in flight** was built, and is not settled. With `examples/load.rs` on the crowded machine, appends had a p50 of 16, 1.5 and 3.9 ms
against 14, 5.5 and 4.0, for more CPU in each run. Four nodes on one disk already keep four commits in flight. And recovery could no longer tell a damaged
batch from a torn one by the batch after it. So one is in flight; the next starts while the last is applied.

## What failed, and wrong guesses

- The new part of the journal was first filled with zeros, as the first file is. On the quiet machine that ran at about 300 MB/s, commits
  took 17 to 22 ms, and writes all but stopped. A busy machine's noise had hidden it.
- Segments were taken to be aligned to chunks, so that one age for each chunk would do. They are aligned to blocks, so each block has one.
- The smallest index had four pages. Each checkpoint starts a page, so it was the index that limited a small journal.

## Growth was turned off

On the whole cluster (8ed6c9f, 12 compute and 4 memory nodes on one quiet machine and one disk, three alternating runs of 3 s):

| | growth | none |
|---|---|---|
| Pure writes, thousand a second | 132, 382, 341 | 252, 202, 211 |
| Saturated, multiplexed, million a second | 0.59, 1.94, 2.17 | 2.04, 1.58, 1.70 |
| `GET` p99 at 400,000, ms | 29, 9.2, 12.8 | 4.2, 5.8, 5.8 |
| Saturated, pooled, thousand a second | 494, 564, 559 | 483, 557, 504 |

Growth wins throughput in two runs of three and collapses in the other, and it loses p99 in all. The main job is judged by p99, so `JOURNAL_GROWS` is
off. These runs lie within the journal's first laps, which are its slowest; a run of minutes might judge otherwise.

## A journal that is long from the start

Growth is now deleted (`experiments/growing-journal.patch`). The disk, tested alone, was as quick over 1.5 GiB as over 64 MiB once a file had been
written, and scattered 64 KiB writes were as quick as sequential ones of 256 KiB: 2.0 to 2.4 GB/s. So bytes count, and growth's fault was its first lap.
A journal that the first start fills with zeros has no such lap. One run each, on quiet machines, in three sittings:

| Journal of a 1.5 GiB node | Pure writes, thousand a second | Saturated, million | `GET` p99 at 400,000, ms |
|---|---|---|---|
| 64 MiB | 217; 239 | 1.99; 2.15 | 6.5; 3.5 |
| 384 MiB | 228; 226 | 2.48; 2.26 | 3.3; 3.1 |
| 768 MiB | 270; 276; 272 | 2.21; 2.51; 2.27 | 3.6; 3.1; 2.8 |
| 2,200 MiB | 349 | 2.10 | 737: the host stalled |

It is a third of the array, and at most 512 MiB. A longer one gains a fifth in pure writes, but `init` waits for the zeros, and for 10 s only.

Write-back used to trickle until it was overdue, and then wrote up to 4 MiB at once. On a crowded machine commits' p99 was then 10 ms, and a client with 64
requests on each connection got no more than 600,000 a second. It now starts an eighth of the journal earlier, in pieces of 256 KiB. That was not measured alone.

## Syncing the image only at checkpoints

Each piece was synced, so that a commit's flush would find little else to do. But a first write to a block of the image changes the file
system's metadata, and each sync then committed that. `experiments/write-back-syncs.patch`, one sitting, one run each, in ms:

| | A sync after each piece | At checkpoints |
|---|---|---|
| A piece, p50 | 0.94 to 1.04 | 0.46 to 0.56 |
| A commit at 100,000 a second, p99 | 2.7 | 1.0 |
| `GET` p99 at 100,000, 200,000, 400,000 and 1 million | 4.0, 4.9, 6.7, 516 | 1.3, 2.0, 4.4, 6.8 |
| Saturated, multiplexed and pooled | 2.48 million; 486,000 | 2.65 million; 547,000 |

A quarter of the share and an eighth of the trickle, together, changed nothing that could be seen.

## The collapse when a pool first fills

Every partition that wanted a segment searched the headers for itself, up to 4,096 of them, on the connection that requests use. Now one claim
of a worker searches a memory node at a time. No run of pure writes has collapsed since, in over thirty; the change was not measured alone.

## What is left

Four memory nodes on one disk keep it busy with commits at any load. It takes them in turn, about 0.1 ms each, so a commit takes 0.4 ms and
an append, which waits for the one before on two nodes, 0.9 to 1.3. Pure writes are bound by bytes: each put is written about 1.8 times by its
owner, to two copies, and nearly twice by each. Writing the cleaner's whole segments straight to the image would save about a quarter, and was not built.
