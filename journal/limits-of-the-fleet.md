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

## Hosts differ more than builds do

The same build gave 1,253, 1,593 and 1,925 thousand multiplexed on three quiet hosts, and its rate in RAM rose by 1.4 times within one sitting. One sitting in seven was useless for rates, because the host withheld up to eight cores.
