# Finding space, and deciding when to clean, with no allocator

## The problem

A memory node cannot allocate, and a shared free list would be one contended word for a thousand workers. Yet every worker
must find free segments, know how full each memory node is, and clean hard enough that a pool at 80% fill never stops.

## Options for knowing the fill

| option | against it |
|---|---|
| A quota for each partition | Hash tags and large values make partitions unequal. Spare space sits in the wrong ones. |
| Workers report their use, and the planner adds it up | A full pool would then depend on the planner, and leaks would go uncounted. |
| A counter on each memory node | Every claim and free would contend for it, and it drifts at each crash. |
| **Sample segment headers** | Noisy. Chosen, because the same reads also find free segments and orphans. |

These were weighed on paper. Each claim pays for 12 header reads, which is about 0.1 verbs a put of 1 KB. A worker sets its
bar for victims from the free share that it sees: almost dead segments only with 12% free, anything with 1%.

## What failed

All of these showed as `OOM` while overwriting 2 million keys at full speed in a pool that was only 67% full. The counts
come from a debug line in each checkpoint, on a machine that was also compiling.

1. **Two whole bundles of reserve** took 9% of a small pool with few partitions, so it could not be overwritten at 80%.
   The second bundle now leaves out the index's share.
2. **One stride for everyone.** Workers walked the headers in the same scattered order, so one that followed another would
   see only claimed segments. We fixed that first and it changed nothing: a real flaw, but a wrong guess at the cause.
3. **Nothing held puts back until no segment was left.** The free share went from 12% to nothing in under a second. Then
   every cycle queued for the reserve, and up to four of five were abandoned after copying their survivors. Now, below 2%
   free, a worker claims for puts only as many segments as its own cleaning has gained. That alone did not cure it either.
4. **The cap on frees in flight.** The logs showed cycles releasing 2,300 segments a second and using 1,800, while the free
   share stayed at zero. A free takes a commit, a commit under saturation took over 10 ms, and four in flight made 400 a
   second for a worker. We had chosen four to limit what a crash strands. But the expected number stranded is the rate
   of frees times the time of a commit, whatever the cap; a lower cap only throttles. It is 64 now.

After that, uniform overwrites at 67% fill ran at 160,000 to 210,000 a second on four workers, with 3% to 6% of the pool
free and 1.0 to 1.5 survivors copied for each put.

## Saying that the pool is full

Puts waited 3 s and got `TRYAGAIN` before the first `OOM`. There were three causes.

1. The verdict needed 0.9 s without progress, but was reached only at the end of a 1 s attempt.
2. A refused batch freed the segments that it had, the next took them, and that counted as progress.
3. A third attempt could start just inside a request's 2 s of patience, and run its whole second.

Now a waiting put looks every 20 ms, a part of a batch's room is no progress once the verdict has been reached, and an
attempt ends with its requests' patience. The 0.9 s stays: the garbage may be another worker's, and puts that were
admitted in the end had waited up to 0.7 s with one writer.

Three nodes filled a pool of 64 MiB through the any-key port, on a busy machine, one run each. "Churn" is four more clients
that overwrite a few keys, so that cleaning never stops gaining.

| Writers | Longest refusal before | After | `TRYAGAIN` before | After |
|---|---|---|---|---|
| 1 of 100 KB | 1.04 s | 0.95 s | 0 | 0 |
| 8 of 100 KB | 2.11 s | 0.95 s | 0 | 0 |
| 8 of 100 KB, and churn | 3.05 s | 1.94 s | 1 | 2 |
| 2 of 1 MB | 3.07 s | 0.95 s | 2 | 0 |
| 2 of 1 MB, and churn | 3.15 s | 2.13 s | 10 | 1 |

The pool took as many puts before its first `OOM`, within 0.2%. A worker first forgot the verdict after 0.9 s, and clients
that went from one worker to another then waited the full time at each. It now remembers for 3 s.

## Expiry

A segment was first read again after a quarter of the time to its last deadline. One long-lived key then kept its
short-lived neighbours waiting for ten minutes, which the first test of it found. It is now read when 16 more keys have
expired, or when the first has waited four times its remaining life.
