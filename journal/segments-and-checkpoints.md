# Segment size, checkpoint interval, and small pools

## The problem

`tenure bench steady --keys 50k`, a pool of 4 x 18 MiB at 67% fill, failed to load with `OOM`. Each partition holds about
four part-empty segments (log, spare, survivors, pages) and one more in the reserve, so with 128 KiB segments the first
guess was plain overhead. That was only part of it: at 80% fill, segments of 16, 32 and 64 KiB all failed too.

## What was wrong

A debug line in each checkpoint showed three more causes.

1. **Batches had no bound.** A batch needs all its segments before it kills any old value. With thousands of writes in
   flight, every partition wanted tens of segments at once, each got some, and none could commit. A batch is now closed
   at one segment when the home is nearly full, and further writes wait in their keys' lines, where they do not hold up
   other keys. After that the 67% pool loaded, and still refused puts a moment later.
2. **Puts took any node's last segments**, so every partition soon lay on every node and ate what the others had cleaned.
   While cleaning pays, puts now leave home only for a node that is clearly roomier, or after 300 ms.
3. **Cycles chased their own tails.** Most had logged nothing and copied the same 5, 3, 5, 3 records. A partition had one
   open survivor segment. A victim on another node made it drop that segment, which was then the best victim.

The first cure for the third was to fill the open segment wherever it lay. The simulator's full-pool recipe failed on 2
of 40 seeds, because values must not move between memory nodes; 160 general seeds had passed. Now there is an open segment
on each node.

Two more came from reading the code, not from a failure. Only seven full fragments fitted a segment, so packed survivors of
large values looked 12% dead for ever; fragments are now a little shorter, and the bar for victims allows for the usual
record's size. And a node that had once had no free segment was cleaned at the highest bar for a whole second.

## Segment size and checkpoint interval

One run each, three at a time, on a busy machine. The pool is 67% full and has 64 partitions of 11 MiB. Bytes written are
from seconds 8 to 24. The takeover is the slowest partition's, of which 263 ms is the wait for the lease.

```sh
tenure bench steady --server-cores 0 --keys 500k --rate 60k --writes 50% --duration 31s \
    --profile "0s=100%, 24s=100%, 24.2s=0.01%" --events "28s kill 1" --init-flags "--segment-size 64KiB"
```

| Segment | Interval | Bytes written a byte put | Verbs a request | Verbs a read | Takeover |
|---|---|---|---|---|---|
| 32 KiB | 1 | 1.81 | 1.68 | 0.46 | 283 ms |
| **64 KiB** | **1** | 1.88 | 1.38 | 0.45 | 266 ms |
| 128 KiB | 1 | 2.04 | 1.33 | 0.45 | 268 ms |
| 256 KiB | 1 | 2.72 | 1.25 | 0.45 | 265 ms |
| 64 KiB | 1/4 | 2.07 | 1.38 | 0.44 | 266 ms |
| 64 KiB | 4 | 1.96 | 1.64 | 0.47 | 267 ms |

Interval 1 is a checkpoint when a twentieth of the keys have changed; `experiments/checkpoint-interval.patch` scales it.

Takeover time does not decide anything: reading the tail fits inside the lease's wait at every setting. Space does. Large
segments and long tails both hold space that the cleaner cannot use, so it cleans fuller victims. Small segments cost
verbs to claim and free, and frequent checkpoints cost index writes.

So the interval stays, and `init` now gives each partition at least 128 segments, of 32 to 128 KiB: 64 KiB here, where it
had been 128. It stops at 32 KiB because smaller segments lower the limits on keys and values.

## What did not help

Narrowing the band of free space in which the bar moves (12% to 8% or 5%), averaging over four times as many headers, and
widening or removing the weight of age all left 16-partition pools within 2.0 to 2.4 bytes a byte put under Zipf, which is
about the spread between two runs. The free share of such a pool swings between 0 and 15%, because a few cycles change it by
several percent. With 128 partitions it stays between 3% and 8%.

Doubling a cycle's survivors when space is tight, or a worker's concurrent cycles from four to eight, did not raise the rate
of saturated uniform overwrites: 65,000 and 63,000 a second against 100,000, in one simultaneous run.
