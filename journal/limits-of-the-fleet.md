# What limits twelve nodes on one machine

## The problem

One node had gained 1.4 to 1.8 times, and [twelve nothing](cycles-at-once.md#the-limit-was-not-found). We suspected the memory nodes' CPU, and members that were unevenly full. **Both guesses were wrong.**

## Taking the parts away

d35bfb9, with 12 compute and 4 memory nodes on 16 cores, in one sitting on a quiet host. Each figure is one run of 3 s, in thousands a second.

| | On the disk | In RAM | Compute nodes' busy share on the disk: least, median, most |
|---|---|---|---|
| Only `GET`s | 3,884 | | 86, 97, 98% |
| Only `SET`s, uniform | 219 | 404 | 36, 40, 45% |
| 90% `GET`, multiplexed | 1,925 | 2,408 | 78, 86, 91% |
| The same, pooled | 409 | 492 | 58, 72, 97% |
| `GET` p99 at a million, ms | 15.6 | 2.2 | |

So there were three limits.

1. **The disk.** It took 22,000 writes a second and was over 94% busy, whether the load was pure writes, the saturated mix or 400,000 a second. Pure writes stopped at 1.1 to 1.3 GB/s on most hosts. All four memory nodes share that one disk.
2. **A `SET`'s CPU.** In RAM it costs a compute node 17 to 22 µs with its cleaning, against 3 for a `GET`. That is nearly half of the mix.
3. **Balance,** for pooled clients.

## What each change gained

One run each unless three are given. Only figures in one row are of one sitting.

| Change | Measure | Before | After |
|---|---|---|---|
| [Half as many partitions](steady-cleaning.md), with segments of 128 KiB | Multiplexed; only `SET`s | 1,253; 112 | 2,233; 182 |
| [Brief reads](brief-reads.md), with closer levelling and that geometry, in RAM | Multiplexed, not overwritten first | 2,563, 2,797, 3,571 | 2,800, 3,066, 4,486 |
| | Uniform `GET`s | 3,065, 3,139, 4,293 | 3,742, 3,830, 4,752 |

The first row overstates its gain if the first run met one of that disk's slow spells, which halved other runs of the sitting.

## Against the last release

Three alternating runs of 3 s on a quiet host, on its disk, with every answer checked. Rates are in thousands a second.

| | 9493c1a | ec52278 | Valkey | A minimal two-tier store |
|---|---|---|---|---|
| Pooled | 441, 466, 511 | 565, 549, 566 | 292, 308, 263 | 895, 863, 934 |
| Multiplexed | 1,988, 2,343, 1,879 | 1,639, 1,818, 2,239 | 1,156, 1,741, 1,204 | 6,417, 6,650, 7,700 |
| Only `SET`s | 217, 171, 205 | 134, 334, 139 | 189, 654, 185 | |
| `GET` p99 at 400,000, ms | 3.0, 2.8, 2.7 | 9.2, 7.9, 5.6 | 12.7, 7.7, 7.2 | 0.8, 0.9, 0.8 |
| `SET` p50 there | 1.5, 1.4, 1.3 | 1.5, 1.5, 1.3 | 4.9, 4.0, 4.0 | 0.7, 0.8, 0.7 |
| Cores at 100,000 | 15.2, 15.2, 15.0 | 9.6, 9.5, 10.0 | 4.8, 4.6, 4.8 | |

**Wherever the disk decides, we had got worse,** though we wrote half the bytes. Comparisons with our own last build had hidden that. The release drew 1.9 to 2.3 GB/s from the disk that gave us 0.85 to 1.85.

## The journal's length

The release reuses a journal of 512 MiB. Ours was twice that, to save bytes, and half of it had never been written. Valkey, which always writes new blocks, had the same slow spells as we did.
[`first-writes.patch`](../experiments/first-writes.patch) has the switches. These are uniform `SET`s in three alternating runs, on a host that often withheld cores, most of all from the third row.

| | Thousand a second |
|---|---|
| 9493c1a | 199, 201, 146 |
| A journal of 1 GiB | 136, 110, 105 |
| 512 MiB, and the image filled with zeros first | 232, 219, 251 |
| 1 GiB, both filled with zeros, and no placing | 84, 146, 112 |

So the journal is again at most 512 MiB. The third row changed two things, but filling the image did not save the fourth, and would make a large node's first start slow. We suspect the host's own cache of the disk, which cannot be seen from inside.

The change alone was then timed on a quiet host whose disk had no slow spells:

| | 9493c1a | 1 GiB (a3ef17a) | 512 MiB (8c135a9) |
|---|---|---|---|
| Only `SET`s | 215, 195, 210 | 292, 376, 402 | 300, 295, 284 |
| Multiplexed | 2,291, 2,523, 2,250 | 2,599, 2,702, 2,718 | 2,745, 2,750, 2,511 |
| Pooled | | | 583, 602, 592 |
| `GET` p99 at 400,000, ms | 2.6, 2.8, 3.3 | 3.5, 3.1, 2.4 | 2.4, 2.8, 2.7 |

**So on a good disk the short journal costs about a fifth of the pure writes.** We keep it, because the long one fell far below the release on two hosts of three. The short one alone has yet to be timed on such a host.

## Hosts differ more than builds do

The same build gave 1,253, 1,593 and 1,925 thousand multiplexed on three quiet hosts, and its rate in RAM rose by 1.4 times within one sitting. One sitting in seven was useless for rates, because the host withheld up to eight cores.
