# The cache

The aim: at most 0.45 pool verbs a read at Zipf 0.99 with caches of 1% of the data, a split within 10% of the best
fixed one, and a budget that is the truth. With 16 nodes that is 1.2 MiB each, of which the index takes nearly half. So
every byte of overhead shows in the result.

All times here were taken on a machine that was busy with other work, and are good only for comparing within a row.

## Which values to keep

The first plan was S3-FIFO. `examples/policies.rs` gives each policy 9 MiB and 2 million keys. The others are charged
their allocation as mimalloc rounds it plus 48 bytes, and are spared comparing keys and finding a partition's table.
CLOCK stands for LRU. Each cell is the miss ratio, and the time for a read with the copy of what it admits.

| Traffic | Value | Ours | CLOCK | S3-FIFO | quick_cache |
|---|---|---|---|---|---|
| uniform | 1 KiB | 0.996, 123 ns | 0.996, 86 ns | 0.996, 140 ns | 0.996, 87 ns |
| Zipf 0.8 | 1 KiB | 0.702, 104 ns | 0.824, 83 ns | 0.728, 148 ns | 0.722, 88 ns |
| Zipf 0.99 | 1 KiB | 0.383, 94 ns | 0.486, 63 ns | 0.408, 79 ns | 0.402, 53 ns |
| Zipf 0.99 | 32 B | 0.215, 140 ns | 0.278, 86 ns | 0.232, 151 ns | 0.228, 92 ns |
| Zipf 1.2 | 1 KiB | 0.105, 48 ns | 0.142, 26 ns | 0.115, 28 ns | 0.113, 22 ns |
| 0.99, a new top key every 200 reads | 1 KiB | 0.398, 102 ns | 0.488, 63 ns | 0.410, 80 ns | 0.405, 58 ns |
| 0.99, a new top key every 20 reads | 1 KiB | 0.507, 133 ns | 0.514, 68 ns | 0.451, 102 ns | 0.449, 81 ns |

Ours is admission by frequency, after TinyLFU, over entries packed end to end. Part of its lead is the packing: a
1,040-byte allocation takes 1,280. I had expected declining most misses to make it the fastest too, and it is not:
quick_cache is 15 to 50 ns quicker. But quick_cache misses 5% more at the target, and with 32 B values all three rivals
paused for 1 to 8 ms, most likely to grow their one table, where ours paused for at most 0.4 ms.

Cached keys count their reads in their own header, so a hit touches no sketch. Missed keys are counted in a table of
fingerprints rather than a count-min sketch, whose collisions would let a scan's keys pass for repeated ones. A sketch
was not built.

**The first version failed on short-lived keys**, which is what trips are. With a fixed half-life
(`experiments/cache-fixed-half-life.patch`) the last row was 0.744. No fixed half-life suits both kinds of traffic:

| Counts halve after | Zipf 0.99 | A new top key every 20 reads |
|---|---|---|
| 32 reads an entry | 0.382 | 0.743 |
| 8 | 0.396 | 0.597 |
| 2 | 0.441 | 0.500 |
| 128, but a key's nth miss counts as 32 (n-1)^4 reads | 0.384 | 0.507 |

Repeated misses are rare when the counts are right and common when they are stale, so they make a good throttle. Ours
still loses that row to S3-FIFO, because it does not admit on a first read once it is full. Letting first reads replace
entries with no count changed nothing. Four bytes of ghosts an entry did as well as 32.

**The table.** hashbrown in place of linear probing (`experiments/cache-swiss-table.patch`) is less code, and was 17 ns
quicker at Zipf 0.99 with 1 KiB values. With 32 B values its power-of-two sizes raised misses from 0.215 to 0.225, and
the longest pause from 0.14 to 0.56 ms. Linear probing stayed.

**Shrinking** first emptied a whole 64 KiB segment in a step, which took 1.7 ms with small values in a 2 GiB cache. A
step now moves 64 entries, and averaged 96 µs in a 1 GiB cache.

## How to divide the budget

For 1 KiB values at Zipf 0.99, `examples/split.rs` finds no pages best at a 0.25% budget and all pages best at 1%. The
cost between is not convex, so the split estimates the whole miss-ratio curve and prices every division. Hill climbing
was not built. The sample is of reads, not of keys: a sample of keys small enough to afford cannot resolve a cache of
three 64 KiB values.

The worst ratio to the best fixed split, over 60 workloads:

| Version | Settled | New hot set | Scan |
|---|---|---|---|
| One curve for values and shortcuts; move after five estimates in a row | 1.42 | 1.45 | 2.26 |
| Shortcuts priced by recency; first reads counted as lost; traffic ignored while the hit ratio has collapsed | 1.18 | 1.12 | 1.22 |
| Move when regret exceeds the cost of moving; a smoothed fit | 1.11 | 1.21 | 1.22 |
| Pages favoured in a near tie; large values counted whole | 1.05 | 1.14 | 1.09 |
| Under half as many reads watched, to save memory | 1.25 | 1.13 | 1.08 |
| Most of those watches restored | 1.06 | 1.19 | 1.08 |

The first version treated a scan as uniform traffic, correctly gave the values' bytes to pages, and then had nothing
when the scan ended. The second kept moving between divisions of nearly equal cost, and lost its shortcuts each time.

One workload still missed: 32 B values, 0.5%, Zipf 1.2, after a change of hot set. Shortcuts and pages nearly tie there
when settled, and the split picks shortcuts, which the change makes useless for a while. Eighteen settings of the cost
model's constants left it between 1.13 and 1.24, so the model lacked something (`experiments/split-new-hot-set.patch`):

| Idea | Settled | New hot set | Scan |
|---|---|---|---|
| Price the present division by the shortcuts that it really finds | 1.08 | 1.13 | 1.08 |
| Scale the credit of all shortcuts by that | 1.18 | 1.18 | 1.10 |
| Forget all history when misses rise by half | 1.06 | 1.15 | 1.48 |
| Keep the history, and restart only the traffic's age | 1.07 | 1.06 | 1.22 |
| That, looking ahead twice the age instead of four times (today's) | 1.08 | 1.05 | 1.08 |

The age sets the share of reads that are a key's first, which only pages can serve. A new hot set has the old one's shape,
so the curve is still right, but every key is new again.

The constants were chosen on this same grid, with one seed. As a check I ran it for other fleets (`split WORKERS`):

| Workers | Before | Today |
|---|---|---|
| 8 | 1.06, 1.15, 1.10 | 1.09, 1.03, 1.10 |
| 12 | 1.09, 1.09, 1.13 | 1.07, 1.05, 1.09 |
| 32 | 1.10, 1.17, 1.12 | 1.10, 1.04, 1.12 |

The 1.12 is for 64 KiB values in a cache that holds two of them.

## On real nodes

With 16 nodes the first run gave 0.438 verbs a read, but did not count the allocator's rounding of pages. Counting it,
and keeping room for the tails' peak, gave 0.472. `INFO` showed why. Tails and directories took 15 KiB a partition where
the model assumed 4, and rounding took 6 more, out of 77. Nodes with 22 quiet partitions had 88 KB left for values.

| Change | Verbs a read |
|---|---|
| Rounding counted | 0.472 |
| Room for tails given back sooner; a smaller sample; larger segments (and 2 s more warm-up) | 0.458 |
| Pages in two allocations that fit; 16-byte tail slots | 0.419, 0.422 |
| The same with no pages, as in DINOMO | 0.549 |
| The same with values only | 0.671 |

At a 0.25% budget the tails take most of it, and real nodes need 0.87 verbs against the model's 0.75.

Uniform traffic first seemed to cost 1.6 verbs, and 5.3 in another run. The nodes' own counters said 1.00. The count of
value hits was a difference that fell while reads were in flight, and the benchmark took each fall for a restart.

## As built, at `ec2260f`

An entry's worth is its recent reads per byte. While there is free room, every value read is kept. After that a key
must have been read twice, and be worth more than the least of eight entries, to take that entry's place. So:

- a scan or a bulk load displaces nothing;
- a write replaces the cached value, and caches a new one only if its key is being read;
- counts fade slowly under steady traffic, and quickly when the same keys keep missing.

A value that is nearly as large as the values' whole share is not cached. Nor is a key's absence.

### The split

A thread watches up to 1,791 sampled reads at a time, to see how long each key takes to be read again. From that it
estimates the miss ratio at every size, and prices 153 divisions of the budget. It moves to the cheapest once staying
has cost as many verbs as moving would. With no history it holds as many pages as fit.

When the hit ratio collapses, the split stays as it is and ignores the traffic, for up to 1.125 reads for each key
that the thread owns. A scan therefore leaves no trace, and a lasting fall in skew is followed only after that long.

`--cache-policy no-pages` and `--cache-policy values-only` switch kinds off, for comparisons.

### Measured

On a 32-core AMD EPYC virtual machine. 16 compute nodes, 2 million keys of 1,000 bytes, 90% reads:

```sh
tenure bench steady --compute 16 --rate 200k --warmup 10s --duration 8s --overwrite 0 --pool-ratio 2 --server-cores 0
```

| Caches, as a share of the data | Zipf | Policy | Verbs a read |
|---|---|---|---|
| 1% | 0.99 | adaptive | 0.42 |
| 1% | 0.99 | no-pages | 0.55 |
| 1% | 0.99 | values-only | 0.67 |
| 1% | 0 | adaptive | 1.00 |
| 0.25% | 0.99 | adaptive | 0.87 |

`cargo run --release -p tenure-cache --example split` runs the cache against a model of one of those nodes, for
60 workloads: values of 32 B, 1 KiB and 64 KiB, budgets of 0.25% to 4%, and Zipf 0 to 1.2. It divides the adaptive
split's verbs by those of the best fixed split (in eighths) for the same interval:

| Interval | Worst ratio |
|---|---|
| Settled | 1.08 |
| The sixth second after a scan of every key | 1.08 |
| The sixth second after a change of hot set | 1.05 |

The `policies` example compares replacement policies, and `stalls` times each call in a large cache.
