# The figures of 0.5.0, and the rate that holds

## The problem

Peak goodput is the highest rate at which the evening is on time in three runs in a row. [No rate had been shown to do that.](late-windows.md#the-final-sitting) Earlier sittings began at the rates that we hoped for, and had no time left to step down.

All three sittings here had 12 compute and 4 memory nodes on 16 cores of a 32-core virtual machine (an AMD EPYC), with one disk. Each had a new machine. An independent generator checked every answer.
Each evening had a fresh seed and a pool of 1.5 times the data, and followed 8 s of saturating writes. Times are in ms, and include the excused requests. What the host withheld is in CPU seconds.

## The search

These are all the runs of 673f9e95, in order. Unless a row says otherwise, multiplexed clients had 14 connections to a node, and pooled ones 224. No answer was wrong.

| Clients | Peak, thousands | Generator's threads | Late windows | `GET` p99 | `SET` p99 | Longest wait | Withheld | The flood, thousands a second |
|---|---|---|---|---|---|---|---|---|
| Multiplexed | 900 | 7 | 3 | 1,114 | 1,147 | 2,236 | 0.7 | 365 |
| Pooled | 450 | 8 | 4 | 1,507 | 1,507 | 2,594 | 12.4 | 369 |
| Multiplexed | 800 | 7 | 6 | 12 | 13 | 535 | 9.2 | 262 |
| Pooled | 400 | 8 | 3 | 1,343 | 1,606 | 3,669 | 1.9 | 334 |
| Multiplexed | 700 | 5 | 1 | 3.6 | 4.4 | 507 | 1.7 | 239 |
| Pooled | 350 | 14 | 1 | 1.4 | 6.4 | 293 | 4.4 | 302 |
| Multiplexed, 7 connections | 600 | 7 | 3 | 737 | 737 | 1,460 | 0.4 | 268 |
| Pooled | 350 | 8 | **0** | 1.1 | 2.6 | 291 | 0.2 | 401 |
| Multiplexed, 28 connections | 600 | 7 | **0** | 2.1 | 2.8 | 273 | 0.2 | 410 |
| Pooled | 400 | 11 | 1 | 1.3 | 7.8 | 366 | 0.2 | 342 |
| Multiplexed | 600 | 7 | **0** | 2.1 | 2.7 | 298 | 0.2 | 389 |
| Pooled | 350 | 8 | **0** | 1.0 | 2.6 | 339 | 0.2 | 372 |
| Multiplexed | 700 | 7 | **0** | 2.9 | 3.5 | 287 | 0.2 | 353 |
| Pooled | 400 | 7 | 1 | 1.3 | 3.1 | 322 | 0.2 | 383 |
| Multiplexed | 800 | 14 | 3 | 11 | 12 | 299 | 2.8 | 352 |
| Multiplexed | 800 | 7 | 5 | 6.4 | 7.3 | 282 | 7.4 | 330 |
| Pooled | 350 | 8 | **0** | 1.2 | 5.0 | 309 | 4.9 | 324 |
| Multiplexed | 700 | 7 | 4 | 7.7 | 8.7 | 276 | 5.1 | 322 |

The second run gave up 3,482 requests in its warm-up. No other run failed any.

- **Seven or eight threads keep up.** The generator's worst lag was 1.3 to 3.2 ms in the runs on time.
- **Fewer threads are no cure, which was a wrong guess.** With 7 or 8, the host still withheld 5 to 12 s from five runs. It comes in spells of minutes, so other tenants are the likelier cause.
- **Four of the first seven runs had waits of 1.5 to 3.7 s, and none of the last eleven.** All came within 20 s of the flood's end, at a quarter to a half of the peak. So the rate was not their cause.
  They fit [a disk that is a cache before a slower device](fresh-pools.md#the-cause), on a machine that is new. The disk was not traced in them.

## The release's evenings

Commit 61f27a33 took turns with 513b6629 and with the floor, a bare prototype that ran for 10 s at the same steady rate. The generator had 7 threads, or 8 when pooled, and kept off the core that takes the disk's interrupts. Its worst lag was 5.8 ms.
The rule was set beforehand: begin at 700,000 and 350,000, step down after a miss but not below 500,000, and step up after three passes in a row. No time was left to step up.

These are all the runs, in order for each kind of client. No request failed, and no answer was wrong.

| Clients | Peak, thousands | Build | Late windows | `GET` p50 | `GET` p99 | `SET` p99 | Longest wait | Withheld | The floor after it: `GET` and `SET` p99 |
|---|---|---|---|---|---|---|---|---|---|
| Multiplexed | 700 | **0.5.0** | 1 | 0.53 | 3.3 | 4.0 | 292 | 0.2 | 1.1, 1.3 |
| | | 513b6629 | 0 | 0.72 | 3.4 | 4.0 | 518 | 0.3 | |
| | | 0.5.0, archived | 1 | 0.59 | 3.5 | 4.4 | 272 | 0.4 | |
| | 600 | **0.5.0** | 2 | 0.61 | 5.2 | 6.4 | 296 | 6.2 | 4.5, 5.5 |
| | | 513b6629 | 1 | 0.74 | 10 | 12 | 277 | 2.7 | |
| | | 0.5.0, archived | 0 | 0.48 | 2.5 | 3.3 | 298 | 0.2 | |
| | 500 | **0.5.0** | 0 | 0.34 | 2.0 | 2.7 | 491 | 0.2 | 1.0, 1.3 |
| | | 513b6629 | 0 | 0.58 | 2.6 | 3.1 | 548 | 0.2 | |
| | | 0.5.0, archived | 0 | 0.33 | 2.0 | 2.7 | 269 | 0.2 | |
| | | **0.5.0** | 2 | 0.38 | 6.8 | 8.7 | 280 | 0.2 | |
| | | **0.5.0**, which [the chart](../docs/evening.svg) shows | 0 | 0.37 | 2.0 | 2.8 | 267 | 0.2 | |
| | | **0.5.0** | 0 | 0.39 | 2.8 | 3.6 | 270 | 0.9 | |
| | | **0.5.0** | 0 | 0.40 | 2.4 | 3.2 | 272 | 0.9 | |
| Pooled | 350 | **0.5.0** | 0 | 0.29 | 1.2 | 2.9 | 356 | 0.9 | 0.4, 1.2 |
| | | 513b6629 | 1 | 0.49 | 2.4 | 6.8 | 532 | 0.3 | |
| | | **0.5.0** | 0 | 0.24 | 1.3 | 3.4 | 304 | 0.2 | 0.4, 1.2 |
| | | 513b6629 | 1 | 0.51 | 4.1 | 6.7 | 531 | 2.4 | |
| | | **0.5.0** | 0 | 0.25 | 1.1 | 2.6 | 328 | 0.3 | 0.4, 1.2 |
| | | 513b6629 | 0 | 0.49 | 2.3 | 4.2 | 533 | 0.4 | |

- **Pooled clients hold 350,000,** as they did in the search. The last release passed one run of three, with twice the median.
- **Multiplexed clients hold 500,000, but no gain in goodput is shown.** Going on until three pass flatters a rate, and one run of five missed. The last release had fewer late windows in the three pairs, though a higher median and p99 in each.
- **The archiver's cost does not show** at these rates. It ran on the generator's cores and wrote to RAM, from the flood's end. Its first copy took 9 to 10 s, and it used 21 to 24 CPU seconds. It left no gap, and lagged by at most 2 s.

## Once each

These had multiplexed clients, and no request failed. The runs of 4b0ebf21 were a sitting of their own. One copy and pooled clients through gateways were not run.

| Variant | Build | Peak, thousands | Late windows | `GET` p99 | `SET` p99 | Longest wait | Withheld |
|---|---|---|---|---|---|---|---|
| Strict: 16 compute nodes, and 2 ms in every second | 0.5.0 | 400 | 28 of 48 | 2.6 | 3.8 | 269 | 1.1 |
| | 513b6629 | 400 | 33 of 48 | 3.7 | 4.9 | 496 | 0.6 |
| A pool of four times the data | 0.5.0 | 500 | 3 | 8.2 | 10 | 266 | 0.3 |
| The pool in RAM | 0.5.0 | 1,300 | 0 | 2.9 | 3.1 | 289 | 0.2 |
| Six gateways, and time-outs of 1 s | 4b0ebf21 | 200 | 2 | 119 | 119 | 263 | 0.8 |
| Archived, with no gap | 4b0ebf21 | 1,000 | 2 | 6.5 | 7.3 | 294 | 0.2 |
| No evening: 6 million keys, and 24 nodes become 96, of which four are killed | 4b0ebf21 | 200 | | 295 | 311 | 527 | 1.5 |
| The same keys, and 96 nodes become 24 | 4b0ebf21 | 200 | | 70 | 86 | 367 | 0.2 |

Through gateways, only the seconds of the kill and the freeze had a p99 over 5 ms: 213 and 242. Replies are in order, so other keys probably wait behind the failed node's.

## Steady traffic

These ran first in the release's sitting, in turn, by [the manual's method](../docs/performance.md#method), with 14 generator threads. Rates are in thousands a second.

| | 0.5.0 | 513b6629 | Valkey 9.1 | e19b724, last of all | Floor | Aim |
|---|---|---|---|---|---|---|
| Saturated, multiplexed | 1,620, 3,076, 2,732 | 2,437, 2,772, 2,494 | 1,736, 2,069, 1,442 | 2,117 | 6,099 | 4,000 |
| Saturated, pooled | 471, 561, 480 | 504, 499, 300 | 299, 321, 225 | 496 | 810 | 650 |
| Only `SET`s, uniform | 115, 323, 314 | 339, 368, 339 | 294, 202, 293 | 321 | | 400 |
| The flood of skewed `SET`s | 210, 431, 443 | 281, 321, 354 | | 404 | | |
| `GET` p99 at 400,000 | 27, 1.4, 1.5 | 2.9, 3.3, 2.4 | 7.0, 6.5, 8.1 | 4.0 | | |
| Withheld | 19, 0.4, 0.3 | 3.2, 1.4, 0.7 | 0.6, 0.2, 0.6 | 1.8 | | |

All three aims are missed. In the two quiet pairs, 0.5.0 was 10% faster when multiplexed, and **7 and 12% slower with uniform `SET`s.** That was not traced. Its first run was the first on the machine.

## The roofline, and the limit

The fleet saturates near 3 million, and with no disk an evening at 1.3 million was on time. So **the limit is the disk's tail, and not the processors.** A window allows 1% of late requests, which one stall of about 50 ms uses up at any rate.
[Nearly every multiplexed `GET` waits behind a commit](late-windows.md#the-roofline), so stepping down buys little.

We sampled the disk's mean time for a write in each second of the release's evenings. In the seven runs on time it was 0.1 ms in every second but one, which had 0.2.

| Miss | Late seconds | A write then, ms | Withheld then |
|---|---|---|---|
| 700,000 | 22 to 24 | 0.1 to 0.2 | Nothing |
| 600,000 | Most from 21 to 39 | 0.1 to 0.2 | Up to 0.8 of a core |
| 500,000 | 13 to 18, well below the peak | 0.2 to 0.4 | Nothing |

Seconds 14 and 22 come 30 s after the flood's start and end, and other runs of both builds were late there too. **Our guess is that the host then writes back what the flood left in its cache.**
But the second join and the peak also begin there. To tell them apart, lengthen the warm-up by 10 s and see whether the spells move. The floor has no flood and lasts 10 s, so it would not meet them.

## The commands

The judge is not in this repository. For pooled clients, give 8 threads and add `pool.0.depth=1 pool.0.connections=224` to the last step.

```sh
judge evening-12.toml --backend tenure --bin target/release/tenure --server-cores 0-15 --driver-cores 16-30 --threads 7 \
    --set "seed=$RANDOM cluster.pool_x=1.5" \
    --step 'event=[] shape=[[0,1]] warmup_s=0 duration_s=8 closed=2000 stream.0.mix=[0,1,0]' --step rate=500000
```
