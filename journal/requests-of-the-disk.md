# What a put costs a memory node, and its disk

## The problem

Twelve compute and four memory nodes on 16 cores stopped at 250,000 puts a second, and a put cost the memory nodes as much CPU as the compute nodes. So their CPU was the suspect.

**That was a wrong guess.** Two compute and three memory nodes on three cores of another machine took 150,000. Much of the memory nodes' time was polling. On the 16 cores the one disk was
94 to 99% busy, with 22,000 writes a second, at every load from 400,000 requests up. It serves one request at a time.

## The roofline

A put sends the pool about 5 KB, with its two copies and its share of cleaning.

| For each put | The least | Before | Now |
|---|---|---|---|
| Disk bytes for each byte received | 1 | 1.08 | 1.0 to 1.1 |
| Disk time for those, at 4.5 GB/s, or at 1.4 on slower hosts | 1.1 µs, or 3.6 | the same | the same |
| Requests of the disk, at about 35 µs each | a commit's two, shared | 0.09, so 3.1 µs | below |
| Copies of a placed byte, beside the kernel's | 0 | 3 | 1 |
| Copies of an appended byte | 1 | 2; 3 behind a placement | the same, and seldom behind one |
| Checksums of an appended byte | 1 | 2 | 2 |

So a request costs as much as 50 to 150 KB, and on the slower hosts bytes alone allow no more than about 300,000 puts a second. **A memory node already writes each byte once.** The aim of 4.5 disk bytes for each byte put
can be met only by sending it fewer.

## Fewer requests

Counted by wrapping the system calls of a small cluster, saturated with uniform puts. One run each. Requests are the image's writes and syncs, for 1,000 puts.
[`disk-and-scheduling.patch`](../experiments/disk-and-scheduling.patch) has most of the switches.

| Segments | Variant | Requests | Disk bytes for each byte received |
|---|---|---|---|
| 64 KiB | Placing from 24 KiB, as it was | 82 | 1.05 |
| | No placing, and a journal as long as the array | 32 | 1.48 |
| | That, a third longer | 13 | 1.19 |
| | 1.7 times the array | 10 | 1.12 |
| 256 KiB | Placing from 24 KiB | 50 | 1.05 |
| | **That, but appends from 96 KiB** | 28 | 1.00 |
| | That, but appends never | 19 | 1.02 |

**The long journal looked best on paper, and was dropped.** On the 16 cores it met a host whose disk gave 1.3 to 1.5 GB/s whatever the size of a write, and took 141,000 to 347,000 puts a second in twelve steps.
It writes more bytes, needs 2.3 times the array on disk, and does nothing for a node of over 3 GiB.

**Appends were being placed,** which nobody had meant. A saturated partition's batches reach 24 KiB. Each then took a request, and held up the claims, frees and appends behind it on its connection.
A node cannot tell an append from the cleaner's write, so each verb now says whether requests wait for its connection. On the 16 cores, in turn on one cluster, with steps of a second on a host that withheld some CPU time:

| Appends are placed from | Thousand puts a second | `GET` p99 at 1.2 million requests a second, ms |
|---|---|---|
| 24 KiB | 176, 162, 220 | 6.5, 4.5, 6.8 |
| **96 KiB** | 212, 274, 353 | 7.8, 6.0, 7.8 |
| Never | 235, 319, 389 | |

The rate rose throughout that run, which favours the later rows. Never placing would write large values twice. The p99 is worse in all three pairs; other variants with 96 KiB had 4.6 to 11 in the same run, so that is not settled.

## One copy, and a task of its own

A placed mutation was copied to the heap, then to an aligned buffer, and then to the array. Its blocks are blank, so their memory is free: it now goes there at once, and the disk takes it from there.
Those copies fell from about 16% of the memory nodes' samples to 6%.

Placements also waited for write-back, and for the six syncs of each checkpoint. They now have their own task (D2), and the image is given 256 KiB at a time in place of 2 MiB.
**Neither showed in the fleet's rate:** 196,000 puts a second against 184,000, in one run each. Nor did the short bursts show in p99, which was 6.0 to 7.8 ms with them and 4.6 to 11 without. They are kept because they bound a wait.

Eight faults were put into the new code, and the crash tests caught each. The simulator noticed a breach of D2 only once its disk let commits overtake a write of the image, and then in seed 100. Provoking more placements did not help. The drill `refills` catches it within a few seeds.

## Scheduling

A serving thread waited for a core 19% of the time, and a committing thread longer than it ran. On three crowded cores, not yielding after each turn halved the first. A scheduler slice of 100 µs halved the second everywhere.
On the 16 cores neither gained beyond the noise, so neither was kept:

| | Saturated, thousand requests a second | Serving thread: running, waiting |
|---|---|---|
| As it is | 2,099, 2,013 | 77%, 19% |
| No yield after a turn | 2,582, 2,272 | 78%, 17% |
| No polling | 1,938, 2,290 | 60%, 16% |
| Short slices | 1,520, 2,476 | 76%, 19% |
| No yield, and short slices | 1,338, 2,525 | 79%, 19% |

## Why commits are slow

A trace of the disk for 5 s, at a million requests a second on a slow host, before appends were kept in the journal:

| Requests | A second | Share of the time | That, in requests of over 1 ms |
|---|---|---|---|
| Commits' writes | 4,500 | 33% | 3.4% |
| Flushes | 3,800 | 28% | 2.9% |
| The image | 4,000 | 16% | 1.6% |
| The file system's metadata | 3,200 | 12% | 1.6% |

A commit took 0.54 ms, and 3.1 at p99. A node began the next after 0.10. Requests of over 1 ms came to every kind in proportion to its time, even to writes of 4 KiB. So that tail is the host's, and not the image's.
Spells of seconds were not traced. With the data in memory, a put at 400,000 a second takes 0.43 ms against 1.4: the rest is four nodes taking turns at one disk, with two or three requests for each commit. **0.9 ms is missed.**

## Left

- In a mixed load, up to half of the image's writes are single blocks. They are probably the first blocks of placed segments, which hold a header and so are not blank. Where the journal replaces such a block whole, it could go with its placement.
- A batch could be checked by its mutations' checksums. That changes the format, for about 2% of a node's CPU.
- TLS was profiled and left alone. With pipelined clients the cipher is about 6% of all nodes' samples, and rustls's copies over 2%. Its interface copies each record, and a record layer of our own is not worth that.
