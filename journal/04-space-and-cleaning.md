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
bar for victims from the free share that it sees: almost dead segments only with 12% free, anything with 3%.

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

## Puts that waited for nothing

With half the requests writes, a saturated cluster used 1.7 of its four cores, and p99 was 300 ms. That is how long puts
wait for cleaning that has stopped gaining. A memory node that had run out counted as tight for a second, so puts needed
credit. But space came back within milliseconds, the bar relaxed, and no cycle earned any.

We had suspected the cleaner's speed and the swings of its bar, and had built eight changes at once. Switching them off one
at a time showed that this one line was nearly all the gain. They are in `experiments/cleaning-variants.patch`. Each row
below adds to the one above. One run each, on a busy machine, at 67% fill unless stated:

```sh
tenure bench steady --keys 250k --closed 4k --duration 5s --server-cores 4 --compute 3 --memory 2 --writes 50%
```

| Change | Half writes, a second | GET p99 | Uniform, all writes | Half writes, 80% fill |
|---|---|---|---|---|
| None | 250k | 293 ms | 118k | 106k |
| **Tight only while it is so** (`TIGHT`) | 778k | 30 ms | 238k | 279k |
| **No queue behind a claim's commit; own frees first** (`TURN`, `CAND`) | 880k | 14 ms | 359k | 315k |
| A bar that follows the estimate slowly (`LEVEL`) | 899k | 12 ms | 369k | 370k |
| Up to 12 cycles at once, from 9% free (`HASTE`) | 954k | 10 ms | 364k | 370k |
| Claims for the next batch in this one's commit; credit for each node, and less of it (`SPARES`, `CREDIT`, `SHARE`) | 914k | 13 ms | 362k | 321k |

We kept the two in bold. Runs of one build differ by 10% or more, which covers most of the rest. `HASTE` did add about a
sixth at 80% fill in two more pairs, but triples the memory that cycles may hold. `LEVEL` wrote no fewer bytes at a steady
rate. Holding puts only while a cycle runs (`IDLE`), and waking the cleaner sooner (`WAKE`), gave no gain that repeated.

When the machine was so busy that a write took 10 ms, the gain was smaller: 259k to 287k before and 409k to 432k after, in
three runs each. Profiles of this row and of 32 B values were then flat: no function of ours took over 2%.

## Latency at 80% fill

Puts were held from 2% free, and the bar reached its top only just below that. A pool at 80% fill needs almost the top, so it
settled where puts are held, and often ran out. The bar's scale now ends at 3%, not 1%. Each pair ran at the same time on an
overloaded machine, with 1 million keys and 40,000 puts a second, so compare only within a row.

| Fill and keys | SET p99, at 1% | At 3% | Bytes a byte, at 1% | At 3% |
|---|---|---|---|---|
| 67%, Zipf | 11 ms | 11 ms | 1.85 | 1.90 |
| 80%, Zipf | 444 ms | 40 ms | 3.53 | 3.39 |
| 80%, uniform | 477 ms | 62 ms | 5.97 | 6.00 |

The smallest pools pay more. Four nodes of 16 MiB, 75% full, under 5,000 uniform puts a second, went from 6.2 bytes a byte to
9.0, and from a p99 of 107 ms to 57 ms.

Holding puts later instead (`HOLD`, from 1% or 0.5%) did not help under uniform writes: the node ran out anyway.

## Uniform overwrites cost more than 2 bytes a byte

They cost about 2.5 at 67% fill, and we found no setting that lowers it. By the usual model of greedy cleaning, the cost is
1.8 when 68% of the space in use is live, 2.0 at 72% and 2.5 at 78%. Free segments, the reserve, open segments, headers and
the index would all have to fit in a fourteenth of the pool, and rewriting the index would have to be free.

In one simultaneous run with 400,000 keys, where the cost was 2.72, ignoring age gave 2.78. Keeping less free (a scale from
7% to 2%) gave 3.12, the opposite of what we expected, and long waits for puts.

## Expiry

A segment was first read again after a quarter of the time to its last deadline. One long-lived key then kept its
short-lived neighbours waiting for ten minutes, which the first test of it found. It is now read when 16 more keys have
expired, or when the first has waited four times its remaining life.
