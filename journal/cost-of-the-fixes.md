# What the fixes of 0.3.0's bugs cost

Each file in [bugs/](bugs) has the cost of its own fix in waits and refusals. This is their cost in throughput, at `862f8f1` against `df359a6`.

On an otherwise idle 32-core virtual machine, three alternating runs each of `tenure bench steady --duration 6s --server-cores 16 --compute 12`, in thousands of requests a second:

| With | Before | After |
|---|---|---|
| `--closed 32k` | 1,717, 2,026, 1,625 | 1,897, 1,945, 2,027 |
| `--closed 2k --pooled` | 463, 513, 497 | 523, 590, 524 |
| `--closed 32k --expiring 100% --expiry 1h` | 1,072, 1,969, 1,495 | 1,746, 1,765, 1,580 |

The host withheld more CPU from the first commit's runs, so no gain is claimed. Any cost is smaller than that noise, also where reads must confirm the time.

The second round of fixes, at `b662124` against `8dd6fd5`, measured in the same way:

| With | Before | After |
|---|---|---|
| `--closed 32k` | 2,003, 1,883, 2,249 | 1,937, 1,688, 2,048 |
| `--closed 2k --pooled` | 461, 534, 585 | 491, 525, 490 |

Each multiplexed run was 3 to 10% below the one before it, so a cost of about that size is likely, though the ranges overlap. It was not traced to one fix. The pooled runs show no consistent difference.
Forwarding through the any-key port, which changed most, was not measured.

## All the fixes together

At `aeddc4e` against `df359a6`, on the same kind of machine, in seven alternating pairs. A star marks a run from which the host withheld over 100 s of CPU.

| Thousands a second | 0.3.0 | After |
|---|---|---|
| `--closed 32k` | 2,412, 2,274, 2,339, 896\*, 1,767, 2,302, 2,102 | 2,394, 2,310, 2,221\*, 1,235\*, 2,197, 1,981, 1,788 |
| `--closed 2k --pooled` | 610, 567, 547, 541\*, 492, 560, 462 | 559, 578, 147\*, 259\*, 525, 587, 543 |

Without the starred runs, the medians are 2,288 and 2,197 multiplexed, and 554 and 559 pooled. So multiplexed traffic may cost about 4%, which is within the noise.
The last three pairs also recorded the longest multiplexed wait: 75 to 97 ms before, and 82, 381 and 406 ms after. That was not traced.

They also ran the commands of [B123](bugs/B123-shrinking-waits-longer.md) and [K29](bugs/K29-growing-on-busy-cores.md). No request failed in either release.

| Longest wait, in s | 0.3.0 | After |
|---|---|---|
| 96 nodes become 24 | 5.4, 1.8, 4.1 | 2.0, 0.9, **6.6** |
| 24 become 96, and four are killed | 3.9, 3.5, 4.3 | 1.1, 1.5, 1.2 |

## The split, receipts, collections and the new planner

Against `9493c1a`, alternately, on a 32-core EPYC with no other work: 12 compute and 4 memory nodes on 16 cores, with an outside generator that checks every answer. None was wrong.
Each cluster was first overwritten for 4 s, and each step measured 4 s after 2 s of warming.

| Thousands a second | `9493c1a` | `9638efc` |
|---|---|---|
| Only `SET`s | 240, 245, 180 | 247, 239, 259 |
| Saturated, multiplexed | 2,027, 2,037, 2,028 | 2,066, 2,057, 2,538 |
| The same step again | 2,193, 2,208, 2,294 | 2,036, 2,249, 2,604 |
| Saturated, pooled | 481, 437, 430 | 426, 478, 532 |

So neither a cost nor a gain shows. On the way, `5121cd2` was 7 to 12% slower multiplexed in each of three pairs (1,883, 2,014, 2,216 against 2,109, 2,175, 2,520).
I blamed the split, wrongly: `b9def0d` gave 2,172 to 2,458 in four runs, and its parent 2,145 to 2,279. My next guess was slower balancing, since a second step was usually faster than the first. But so it is on `9493c1a`.
The cause was not traced. The store's job, which the split had grown from 16 to 88 bytes, was shrunk again in between.

The evening with a core for each node, at a peak of 700,000 multiplexed, holds in neither:

| | `9493c1a` | `9638efc` |
|---|---|---|
| Windows of ten with `GET` p99 over 5 ms | 5, 6, 3 | 2, 3, 4 |
| `GET` p99 over the run, ms | 14, 6.3, 32 | 39, 5.8, 27 |
| Longest wait, s | 0.39, 0.51, 0.54 | 0.61, 0.52, 0.55 |

No request failed in those. But an earlier run of `bbc35fe`, from which the host withheld 161 s of CPU, collapsed: 240,497 requests failed. Runs of `9493c1a` that lost 127 and 233 s did not.
[Two likely causes](receivers-set-the-pace.md) were fixed afterwards.

To try that on purpose, each server core got a rival that spun half the time, in spells of 10 to 90 ms. Both builds then collapse alike, with 73 to 83% of requests late and no wrong answer.
Failed requests were 8,896, 29,033 and 0 on `9493c1a`, and 45,926, 418 and 0 on `9638efc`. So this is overload, which neither sheds. It does not show whether the earlier collapse is cured.

## At 8bed6646

Commit 65813d0e and the fixes as of 8bed6646 ran in turn, three times each, as release builds on an otherwise idle 32-core virtual machine. An outside generator checked every answer, and found every finished run linearizable.
Servers had 16 cores. Keys had 1 KB, caches were 1%, and requests were 90% `GET` at Zipf 0.99. Figures are medians, with their ranges.

| 12 compute and 4 memory nodes, 2 million keys, 5 s | 65813d0e | With the fixes |
|---|---|---|
| 4,000 requests in flight, million a second | 0.98 (0.81 to 1.19) | 1.10 (1.05 to 1.28) |
| `GET` p99 at 400,000 a second, ms | 11.8 (6.3 to 43.0) | 9.2 (2.8 to 16.4) |
| `SET` p99 there | 13.8 (7.8 to 45.1) | 10.5 (4.6 to 18.9) |

The ranges overlap, so this shows neither a cost nor a gain. The host withheld between 1 and 6% of the CPU time, unevenly.

| 6 million keys, 200,000 a second: longest wait in each run, s | 65813d0e | With the fixes |
|---|---|---|
| From 24 nodes to 96, then four kills | cut short, 0.9, 1.0 | 1.6, 0.9, 1.3 |
| From 96 nodes to 24 | cut short, 0.9, cut short | cut short, cut short, 0.8 |

No request failed in a finished run. The others met a limit of 100 s on the whole run, loading included, which was too near their usual length. They show nothing.

These loads use only `GET` and `SET` on the cluster port. Each bug's file has what its own fix costs.

## At 7efdb31b

This build has the next round of fixes, sliced cycles, the verdict on free space, the door for admission and the log's cursor. It ran in turn with 513b6629, three times each, on an otherwise idle 32-core EPYC virtual machine.
Servers had 16 cores, and the pool was on the disk (ext4), at 1.5 times the data. An outside judge checked every answer. **None was wrong, and no request failed.**

| The evening, multiplexed, at a peak of 900,000 | 513b6629 | 7efdb31b |
|---|---|---|
| CPU seconds that the host withheld | **81.9**, 0.9, 3.5 | **14.7**, 1.3, 2.5 |
| Late windows, of ten | 10, 2, 3 | 6, 2, 2 |
| `GET` p99, ms | 47.1, 5.4, 5.8 | 9.2, 4.9, 5.6 |
| `GET` p99.9, ms | 104, 54, 30 | 30, 30, 31 |
| `SET` p99, ms | 48.1, 6.3, 6.5 | 10.0, 5.8, 6.7 |
| Longest wait, ms | 525, 546, 540 | 298, 516, 293 |
| The flood before it, thousand `SET`s a second | 255, 352, 300 | 338, 340, 333 |

| Twelve steady nodes, in steps of 4 s | 513b6629 | 7efdb31b |
|---|---|---|
| CPU seconds that the host withheld | **15.2**, 2.7, 1.1 | 1.5, 0.8, 0.7 |
| The flood before them, thousand `SET`s a second | 291, 329, 354 | 309, 306, 367 |
| Only `SET`s, thousands a second | 310, 355, 373 | 352, 400, 399 |
| Multiplexed with 6,000 in flight, thousands a second | 1,319, 1,695, 1,949 | 1,561, 1,920, 1,740 |
| Pooled with 2,000 in flight, thousands a second | 469, 517, 526 | 477, 551, 512 |
| `GET` p50 in that pooled step, ms | 1.8, 2.0, 1.8 | 1.1, 1.2, 1.8 |
| `GET` p99 in that pooled step, ms | 31, 24, 24 | **43, 35, 28** |
| `GET` p99 at a million a second, ms | 8.4, 4.6, 5.1 | 5.8, 5.4, 3.6 |

- **Neither build holds 900,000.** The first pair is spoilt by what the host withheld, and the other two are alike.
- No loss of rate shows. The step of only `SET`s was 7 to 14% faster in each pair, but the ranges overlap, and the floods do not agree. So no gain is claimed.
- **The p99 of saturated pooled traffic was higher in all three pairs,** at the same rate and with a median no higher. That was not traced. Pooled traffic below saturation was not measured.
- The multiplexed rates are well below the 2.4 to 2.7 million that 513b6629 has reached on the disk. With a median wait of 3 ms, 6,000 in flight probably do not saturate it. So this step could hide a higher cost for each request.

The judge is not in this repository.

```sh
cargo build --release -p tenure
run() { judge evening-12.toml --backend tenure --bin target/release/tenure --dir . --json report.json --set "seed=$RANDOM" "$@"; }
flood='event=[] shape=[[0,1]] warmup_s=0 duration_s=10 closed=2000 stream.0.mix=[0,1,0]'
run --step "$flood" --step rate=900000
run --set 'event=[] shape=[[0,1]] warmup_s=1 duration_s=4 cluster.compute=12 stream.0.drift_s=1000' \
    --step "$flood duration_s=6" --step 'closed=2000 stream.0.mix=[0,1,0]' --step 'closed=6000 warmup_s=2' \
    --step 'closed=2000 pool.0.depth=1 pool.0.connections=224' --step rate=1000000
```

## At f891e468 and baa287b2

These builds have prompt commits, bridges, planned heirs, and [S190 and S191](what-the-disk-costs.md). They ran in turn with 7efdb31b, as above, with the pool on the disk. No answer was wrong.
**The host withheld so much CPU that these runs show neither a gain nor a cost,** so the manual keeps its older figures.

| The evening, multiplexed, at a peak of 900,000 | 7efdb31b | baa287b2 |
|---|---|---|
| CPU seconds that the host withheld | 203, 281, 268 | 140, 461, 243 |
| Late windows, of ten | 10, 10, 10 | 9, 10, 10 |
| Failed requests, millions | 0.99, 5.5, 1.1 | 0, 7.2, 0.48 |
| Longest wait, s | 5.9, 6.2, 6.0 | 5.0, 8.3, 8.3 |

Both collapse on such a host. The pooled evening was not run.

| Twelve steady nodes, in steps of 3 s, thousands a second | 7efdb31b | f891e468, linked with fat LTO |
|---|---|---|
| CPU seconds that the host withheld | 95, 60, 67 | 78, 55, 30 |
| Only `SET`s | 246, 286, 229 | 244, 275, 290 |
| Multiplexed with 32,000 in flight | 1,665, 1,713, 1,710 | 1,649, 1,900, 1,932 |
| Pooled with 2,000 in flight | 311, 366, 338 | 303, 392, 411 |

Just after those, the floor had a `GET` p99 of 5.9, 5.8 and 1.9 ms at a steady 900,000, as the host grew quiet.

**The one quiet evening missed.** At 1.2 million, with 1.3 CPU seconds withheld, f891e468 had five late windows, a `GET` p99 of 11 ms, and a longest wait of 0.29 s. No request failed.
Its seconds had 4.6 to 16 ms all through the peak, after a flood that had met [the disk's slow range](fresh-pools.md#the-cause). It had no control. On another quiet machine, with half the generator's threads, 7efdb31b had one late window at 1.1 million. **So a loss is not ruled out.**

Two changes were also timed alone, in three alternating pairs:

| Prompt commits and fat LTO: pool in RAM, steps of 2 s | Before | After |
|---|---|---|
| CPU seconds withheld | 33, 6.7, 0.9 | 12, 2.1, 7.7 |
| Saturated and multiplexed, thousands a second | 2,317, 2,763, 2,726 | 2,675, 3,050, 2,873 |
| Saturated and pooled | 536, 519, 549 | 571, 571, 572 |
| The flood of `SET`s | 613, 702, 722 | 673, 645, 616 |
| `GET` p99 at 2 million, ms | 68, 5.1, 4.2 | 4.4, 6.0, 96 |

| Bridges, in an early form: pool on the disk, steps of 6 s | Before | After |
|---|---|---|
| CPU seconds withheld | 5.3, 5.9, 2.0 | 3.0, 1.6, 1.5 |
| The flood, thousand `SET`s a second | 242, 240, 235 | 332, 314, 284 |
| `GET` p99 at a million, ms | 12, 18, 8.4 | 22, 14, 15 |
| Disk MB/s there | 365, 373, 388 | 427, 419, 413 |
