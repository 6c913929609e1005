# Slicing background work

## The problem

At 513b6629 one node at a time stalled for 10 to 40 ms. The stalls were its cycles. A cycle read, checked and copied 1 MiB at a time, and then sent all its segments twice at once.
Each of those turns took only 2 ms, so the search for one long turn had missed them. But a request takes three or four turns, and then the backlog has to drain.

## The roofline

These are sums, from a put's 3 µs of cleaning, and not measurements. At 1.5 million requests a second a node takes 12,500 puts, so cleaning needs 4% of its core. It runs six cycles a second, of about 6 ms each.

- Unsliced, 4% of requests arrive during a cycle, and more while its backlog drains. That is over 1%, so a cycle's length sets the 99th percentile.
- In slices of 100 µs, 400 µs apart, a request that takes 1.2 ms meets at most three, and so waits 0.3 ms more.
- The train can give a quarter of a core, which is six times what that load needs.

So slicing can take the cycles out of the 99th percentile, and can do nothing for the median or for the saturated rate.

## The design

[The rules](../docs/internals/background.md) are S173 to S176. One booking time is the scheduler's whole state, and a job says how many of its items fill a slice. Counting items, and not reading the clock, lets a job size a read before it sends it, and works in the simulator.
Small steps share a slice, so a small partition's cycle rests only a few times.

Shortcuts used to be rewritten while the checkpoint was installed. Now a copy is rewritten in slices beforehand. The tail is dealt into buckets, and each is sorted when the merge reaches it.

A sliced cycle holds its claims longer, which made workers think that space was tight. Every sliced build below also had a form of two cures for that: an unhurried cycle's claims count as free (S180), and a log claims its next segment earlier (S181). Without them nothing was measured.

## Evenings

Twelve compute and four memory nodes had 16 cores of an otherwise idle virtual machine of 32, and an independent judge had the rest. Each evening came after 10 s of saturating writes, on a fresh seed.
There were three sittings, each on a fresh machine, and each pair ran one after the other. **No answer was wrong in any run, and no request failed.**
"Late" counts the five-second windows, of ten, that missed their limit. Times are in ms, and what the host withheld is in CPU seconds.

| Pool | Peak | Sitting | 513b6629: late | `GET` p99 | Withheld | Sliced: late | `GET` p99 | Withheld |
|---|---|---|---|---|---|---|---|---|
| RAM | 1.1 million | 2 | 0 | 2.9 | 0.2 | 0 | 2.1 | 0.3 |
| RAM | 1.5 million | 1 | 7 | 6.8 | 3.3 | 1 | 4.6 | 1.5 |
| | | 3 | 8 | 9.2 | 7.7 | 5 | 5.8 | 16.0 |
| Disk | 1.1 million | 1 | 8 | 17.4 | 39.3 | 4 | 10.5 | 3.1 |
| | | 2 | 2 | 5.6 | 0.8 | 2 | 4.7 | 1.0 |
| | | 3 | 6 | 6.4 | 1.4 | 3 | 5.5 | 0.7 |
| Disk | 1.5 million | 1 | 7 | 17.9 | 1.4 | 4 | 8.1 | 0.5 |
| | | 3 | 8 | 12.8 | 2.9 | 8 | 13.1 | 4.4 |

**Only sitting 3 had the present scheduler.** Sittings 1 and 2 still deferred slices, as described below, and sitting 2 also had one watch for lag. Only one row has three pairs, and the first of those is spoilt by what the host withheld.

- The p99 was lower in seven pairs of eight, and no pair had more late windows. **But no rate was held on the disk,** so the goodput is not shown to have risen.
- The flood before each evening took 323,000 to 360,000 `SET`s a second on the disk, against 325,000 to 336,000. In RAM it took 481,000, 498,000 and 397,000, against 496,000, 514,000 and 455,000: fewer in all three.
- A cycle lasted 33 to 68 ms at the median, and 102 to 151 at p99. Of some 2,000 to 3,000 in an evening, at most two were late. So with both cures the trap is shut at these loads.
- **The one late window in RAM is that of the freeze.** The p99 was 3.2 to 4.5 in the five seconds before it, and 5.2, 6.5 and 7.6 in the three after it, with no late cycle.
  Eleven nodes then carry the peak, partly from cold caches. I take the limit there to be the cost of a request, but did not trace it.
- On the disk, the same rate is late all through the peak. That limit is untouched.

The judge is not in this repository. `scripts/evenings.sh` did not serve, since it runs other evenings, with the project's own generator. For RAM, add `TENURE_ALLOW_VOLATILE=true` and `--dir /dev/shm`:

```sh
cargo build --release -p tenure
judge evening-12.toml --backend tenure --bin target/release/tenure --dir . --json report.json \
    --server-args='--log info,tenure_partition::cycle=debug' --set "seed=$RANDOM" \
    --step 'event=[] shape=[[0,1]] warmup_s=0 duration_s=10 closed=2000 stream.0.mix=[0,1,0]' --step rate=1500000
```

The steps below had `--set 'event=[] shape=[[0,1]] warmup_s=0.5 duration_s=3 cluster.compute=12 stream.0.drift_s=1000'`, the same flood, and then one `--step rate=1500000` or `--step closed=6000` each.

## What each part gained alone

Twelve nodes, the pool in RAM, and a steady 1.5 million a second. Variants took turns on one cluster, in steps of 3 s, and the host withheld 5.8 CPU seconds in all. The switches are in `experiments/slicing-variants.patch`.

| Variant | `GET` p99, ms | p99.9 |
|---|---|---|
| Unsliced | 5.2, 5.2, 6.7, 4.5 | 10.2, 10.2, 13.8, 9.2 |
| **Sliced, as it is now** but with no making up for long turns | 5.5, 3.5, 3.2, 5.9 | 8.4, 6.4, 6.5, 8.1 |
| Sliced, 800 µs apart | 4.4, 5.6, 5.9, 5.2 | 8.2, 8.7, 8.2, 7.7 |
| Sliced and deferred | 5.1, 6.9, 5.0, 4.9 | 8.7, 11.5, 8.7, 7.7 |
| Deferred, with slices of half the size | 5.1, 4.7, 4.0, 4.7 | 11.5, 7.3, 6.7, 8.2 |
| Deferred, 800 µs apart | 3.8, 6.5, 5.6, 7.2 | 8.1, 9.2, 8.7, 110 |
| Deferred, with the segments sent together | 5.4, 5.4, 6.0, 3.6 | 9.0, 9.5, 8.4, 7.0 |

Steps differ more than variants do. Only the p99.9 of the first two rows is told apart. Spacing out the segments is not shown to help in RAM, and was not tried alone on a disk.
The sliced sort, shortcuts, expiry and loading, and abandoning, were not measured alone. These partitions are too small for the first two to matter.

**Deferring was my wrong guess.** The first design took "only the time that requests leave" literally: a slice was put off, for up to 2 ms, while the worker had turns over 500 µs, and then made up for half of that.
It showed no gain, and its p99.9 was worse in six of the eight pairs. My explanation is that at this load such turns are usual, so it only gathered slices into larger ones. It is gone.

**One watch for lagging members gained nothing that could be measured.** Each append has its own timer and a place in a signal's queue. `experiments/one-watch-for-lag.patch` gives a worker one timer and a slab. Saturated, in thousands a second, with 0.8 CPU seconds withheld:

| Variant | Seven steps in turn | Mean |
|---|---|---|
| Deferred, with one watch | 2,534, 2,705, 2,723, 2,556, 2,850, 2,667, 2,588 | 2,660 |
| Deferred, with a timer for each | 2,586, 2,606, 2,740, 2,580, 2,758, 2,562, 2,623 | 2,636 |
| Unsliced, with one watch | 2,627, 2,629, 2,456, 2,675, 2,871, 2,519, 2,591 | 2,624 |

So slicing costs no saturated rate that shows, either.
