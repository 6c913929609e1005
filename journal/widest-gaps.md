# The widest gaps to Valkey, and what limits each

## The problem

Most tuning had been done on one mix of `GET` and `SET`. So we timed other everyday shapes beside Valkey, to take the worst first.

## The gaps

One compute node with a cache of 1.6 MiB (5 for 32 B values) had one core, and three memory nodes had another. Valkey 9.1 and its replica, with `appendfsync always`, ran at the same time on the same two cores.
All files were in RAM, and the machine was busy. `valkey-benchmark` sent uniform keys in deep pipelines, and checked no answer. Each figure is one run, in microseconds of all servers for a command.

| Shape | Tenure | Valkey | Ratio |
|---|---|---|---|
| `MGET` of ten values of 100 B | 22.2 | 6.2 | 3.6 |
| `GET`, 64 KiB | 79 | 23 | 3.5 |
| `GET`, 1 MiB | 1,060 | 332 | 3.2 |
| `EVALSHA` of a rate limiter | 18.5 | 6.4 | 2.9 |
| `SET`, 64 KiB | 465 | 184 | 2.5 |
| `GET` of keys with deadlines, 1 KB | 3.4 | 1.8 | 1.9 |
| `INCR` | 7.4 | 4.2 | 1.8 |
| `SET`, 1 KB | 16.3 | 9.7 | 1.7 |
| `GET`, 1 KB | 3.0 | 1.8 | 1.7 |
| `GET`, 32 B | 1.9 | 1.1 | 1.7 |
| Pooled `SET`, 1 KB | 26.3 | 16.1 | 1.6 |
| `SET` with `EX`, 1 KB | 17.4 | 11.4 | 1.5 |
| `MSET` of ten | 45.2 | 29.9 | 1.5 |
| Pooled `GET`, 1 KB | 13.0 | 9.0 | 1.5 |
| Cached `GET` of keys with deadlines | 1.9 | 1.3 | 1.4 |
| `MULTI`, `INCR`, `SET`, `EXEC` | 4.0 | 2.9 | 1.4 |
| `HSET` of two fields of eight | 9.7 | 7.2 | 1.3 |
| `SET` and `DEL` in turn | 5.4 | 4.4 | 1.2 |
| `SET`, 1 MiB | 3,900 | 3,400 | 1.1 |
| `SET`, 32 B | 5.4 | 5.5 | 1.0 |
| `HGETALL` | 3.7 | 3.8 | 1.0 |
| Cached `INCR` | 3.3 | 3.4 | 1.0 |
| Cached `GET`, 1 KB | 1.3 | 1.3 | 1.0 |

**On cached keys a plain command costs what it does in Valkey.** Nearly all the rest is the price of fetching a value, or of cleaning up behind it. Valkey never rewrote its log here, so it did no cleaning at all.
Tenure's figures include the polling of threads that had nothing to do, which was a third of the compute node's time for `SET`s of 64 KiB.

## Each path's roofline

These are from a second run, with Tenure alone and `perf` on its compute node.

| Path | Compute node's own code | Its kernel time | Memory nodes | Most that free code would gain |
|---|---|---|---|---|
| `GET`, 64 KiB | 16.5 | 20.3 | 29.3 | 1.3 times |
| `GET`, 1 MiB | 216 | 340 | 364 | 1.3 |
| `SET`, 64 KiB | 88 | 109 | 198 | 1.3 |
| `SET`, 1 KB | 4.0 | 2.4 | 6.1 | 1.5 |
| `GET` with a deadline | 1.06 | 0.52 | 0.71 | 1.9 |
| `INCR` | 4.1 | 0.4 | 1.6 | 3.1 |
| `MGET` of ten | 12.0 | 1.4 | 2.6 | 4.0 |
| `EVALSHA` | 9.7 | 0.4 | 1.6 | 5.9 |

A value that is not cached crosses three sockets, where Valkey's crosses one. So **three times Valkey's cost is the floor for large values** over TCP. No function had over a tenth of the last five rows' profiles.

## What each change gained alone

Two builds ran at the same time on the same cores, once or twice for each shape. **None of these is in the product.**

| Change | Result |
|---|---|
| [Summing a long value once](../experiments/summing-once.patch), not twice | 3% less CPU for a `GET` of 1 MiB, and 0 to 2% at 64 KiB. It passes the tests and is worth taking, but was held back while a bug that loses data was open. |
| Fat link-time optimisation, with one unit of code | 2 to 6% less CPU in eight runs of nine, 1% in the other, and 2 to 4 MiB less of the program resident. The build took 9.5 minutes against 7, and its last step uses one core. |
| [Prefetching for several keys](../experiments/prefetching-several-keys.patch) | `MGET` 18.8 and 25.1 µs, against 18.6 and 24.9. We had guessed that it waited for the cache's memory. |
| The allocator's `thp:always`, with caches of 1.6 and 256 MiB | Within 2%. At our one look the node had a single huge page, so this does not show what real ones would give. |
| [Pacing cycles](../experiments/paced-cycles.patch) | Not settled. On one node the median second's `GET` p99 was 5.4 and 7.0 ms, against 7.6 and 6.6. The fleet's run met a host that withheld a core. |

We also suspected that long turns make the tail. At 115,000 requests a second, no turn in 12 s used over 3 ms of CPU, and 19 used over 2. Most of the time in turns of over 1 ms went to links and cycles.

## What limits each aim

| Aim | Reached | The limit | How we know |
|---|---|---|---|
| 650,000 pooled | 590,000 | A receive and a send for each request | The kernel has [6,500 of 10,370 ns](brief-reads.md#the-budget). A minimal store reaches 860,000, so the aim is possible. |
| 4 million multiplexed | 2.7 million | The tenth that are writes | [`GET`s alone reach 3.9 million](limits-of-the-fleet.md#taking-the-parts-away), and `SET`s take nearly half of the mix's CPU. |
| 550,000 `SET`s | 295,000 | The shared disk, and then cleaning's CPU | That disk was over 94% busy, and the same build was 1.8 times as fast in RAM. |
| 4.5 disk bytes for a byte put | About 6 | Cleaning, on two copies | [Even ideal cleaning writes 1.8](steady-cleaning.md#the-roofline) on each, and a memory node [writes each byte once](requests-of-the-disk.md#the-roofline). |
| `SET` p50 of 0.9 ms | 1.2 | The sync, and held frames | A lightly loaded `SET` with no holding [takes 0.85](overlapping-appends.md). |
| 3.2 packets | 3.4, pooled at 300,000 | How long a frame may wait | By [arithmetic](holding-frames.md), nothing gets under 2.4. |
| 7 cores at 100,000 | About 10 | Probably waking virtual processors | Longer gaps and less polling saved one or two. It has not been profiled. |
| 6,000 instructions | 7,800, not counted since | No single one | The profile is flat, and 850 of each checksum are [Valgrind's doing](brief-reads.md#what-each-change-gained). |

## Against the last release

Three alternating runs of one client on one node, on a busy machine.

| | 9493c1a | About f2ce0b6 |
|---|---|---|
| Lone `GET`, µs | 68, 50, 70 | 58, 93, 56 |
| Lone `SET` in RAM | 106, 103, 118 | 96, 116, 115 |
| The compute node's peak memory, MiB | 34 to 35 | 40 to 42 |

No change in a lone request shows through that noise. **Memory has grown.** In further runs, 0.5 to 1.5 MiB of that was private. The rest is the larger program, which a machine's nodes share.
