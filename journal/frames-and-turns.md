# How often a worker talks to the pool, and how it waits

## The problem

At 400,000 requests a second all 16 cores were busy, and a worker sent a frame for each request. A loopback send and its receive cost
12 to 25 µs on these virtual machines, against under 1 µs for a further verb in the frame. A worker with time to spare just takes
shorter turns, so the CPU was full at any load, and whatever then needed a core waited for it. With 16 compute and 4 memory nodes on
16 cores, which is the evening's peak, every second was late.

## Options

16 + 4 nodes on 16 quiet cores, with the data in RAM so that the disk does not count. `GET` p99 in ms, one run of 3 s each, in one sitting.
`experiments/frames-and-turns.patch` has the switches.

| | Frames a request at 400,000 | Multiplexed, 400,000 | 800,000 | Pooled, 400,000 |
|---|---|---|---|---|
| Before | 0.89 | 5.1 | 17 | 201 |
| Replies do not linger | 0.79 | 2.9 | 7.7 | 102 |
| **One frame of reads in flight, and 100 µs of lingering** | 0.38 | 2.1 | 5.9 | 4.0 |
| That, and no polling | 0.33 | 4.4 | 10 | 80 |
| That, and no polling, but a yield after each turn | 0.31 | 4.4 | 5.6 | 336 |
| That, and only memory nodes poll | 0.36 | 5.0 | 13 | 410 |
| Workers sleep out each 200 µs | 0.31 | 2.4 | 6.4 | 180 |
| Workers sleep out each 150 µs, and memory nodes 50 | 0.36 | 2.4 | 7.8 | 76 |

A frame now waits until a read of the last one is answered, or for 500 µs. So a lone request waits for nothing, and a distant pool
costs at most that. Sleeping saved two or three cores, but it loses as soon as one node is short of CPU: a halted virtual CPU is slow to wake.
These runs had a lost wake-up that held up to 1% of `GET`s for 15 ms at low rates (f3fac45), which may have counted against sleeping. Later, without it,
polling for 40 µs instead of 250 used 11.4 cores against 14.7 at 100,000 a second, and pooled p99 with 16 nodes was 180 ms against 10.

## Smaller changes

One run each on a quiet machine with 12 + 4 nodes and a disk, unless it says otherwise. Like runs differ by 10% and more, so only the last is proved.

| Change | Result | Kept |
|---|---|---|
| Frames leave before replies are written | With 16 nodes, p99 1.6 ms against 2.1 on another host. Both direct comparisons met a starved host. | Yes: it overlaps two waits |
| 128 requests a turn instead of 512 | Against three other variants: saturated 2.61 million against 2.26 to 2.40; pooled 463,000 against 400,000 to 432,000; p99 at 1 million 5.6 ms against 7.0 to 8.5. One node alone: 321,000 against 346,000 (six runs). | Yes |
| An append ends a frame's wait | No lower `SET` latency, and a fifth more frames | No |
| No lingering at all | `GET` p50 0.41 ms against 0.54, but one saturated node did 321,000 against 352,000 (three runs) | No: 100 µs |
| 400 to 1,000 places in the allocator's thread cache | One node: 364,000 against 321,000 (six runs) | Yes |
| Huge pages for the heap | One node: 336,000 against 363,000 (six runs) | No |
| Fat LTO and one codegen unit | One node: 336,000 against 363,000 (six runs) | No |
| A missing index page is read by the task that reads records | One node with 100 B values, side by side, in thousands: 278, 355, 373, 395 against 253, 299, 315, 326 | Yes |

## Shorter turns hid saturation

A worker counted as strained by its long turns, so with 128 requests a turn none ever did, and balancing by work stopped. A turn that leaves work over
now counts too. But in a closed loop most workers are then strained, and the planner gives a saturated worker nothing. So saturation now means 90% of the
time behind, and strain still 50%. Three alternating runs of 5 s on a host that withheld CPU time gave 1.90, 1.65 and 1.63 million against 1.93, 1.43 and 1.46, and
pooled 465, 365 and 421 thousand against 416, 432 and 378. That gain is not proved. In all six the rate was still rising as partitions moved.

## Against earlier builds

Three alternating runs of 3 s in one sitting, on a host that withheld a little CPU time, most in the first. A quieter one gave 0bfba13 2.80 million and 564,000.

| | Multiplexed, million | Pooled, thousand | `GET` p99 at 400,000, ms | Pure writes, thousand |
|---|---|---|---|---|
| 2ecdb9c | 2.50, 1.93, 2.07 | 460, 427, 458 | 14, 9.5, 3.7 | 231, 224, 229 |
| The first with two copies, d3b0219 | 1.76, 1.74, 1.69 | 495, 485, 458 | 10, 7.2, 6.9 | 197, 213, 197 |
| 062b37b, one copy | 2.33, 2.71, 2.92 | 527, 566, 534 | 5.9, 3.7, 2.5 | 348, 348, 365 |
| The baseline, e19b724, one copy | 2.17, 2.40, 2.30 | 526, 565, 571 | 3.7, 5.4, 3.3 | 274, 295, 316 |
| The prototype | 5.93, 5.80, 6.35 | 822, 825, 887 | 2.6, 2.6, 1.4 | |
| Valkey with replicas | 1.27, 1.67, 1.57 | 282, 318, 308 | 12, 7.2, 7.4 | |
| Valkey with none | 2.11, 2.34, 2.24 | 306, 367, 364 | 7.9, 4.6, 4.2 | |

So this work gained a fifth when multiplexed, and nothing when pooled: those runs are 6% lower. 2ecdb9c had more steps between its overwrite and
these than the older builds. Offered 2 million it served 0.7 to 1.6, and offered 600,000 pooled, 528,000 to 570,000.

## What is left

A saturated worker is the limit. It spends about 2.5 µs a request in its own code and 1.6 in the kernel, where a prototype with no
checksums, index or cleaner spends 1.9 in all. Callgrind counts 12,400 instructions a request, and no function has 5% of them. By
`perf`, loads are 20% of the time, parsing and starting requests 23%, commits 9%, cycles 6%, and writing replies 15%.

A separate path for `GET` was sized from that profile, and not built. It would save about a sixth, and would have to repeat the rules
for order and refusal. Nor was a second batch in flight for each partition. At 400,000 a second, `SET` p99 was 4.4 ms and an append's
3.2, so it might take a quarter off, which still misses 2 ms.

**Seven cores at 100,000 a second is out of reach this way.** Each request then has a turn to itself, and its confirmation is two frames.
Only a delay of about 250 µs before every frame would fill them, and a lone client would pay it on each request.

## Wrong guesses

- That pooled requests made needless system calls. There are two a request. Up to 30% of a worker's time goes to waking the client's sleeping thread.
- That cache misses were the cost, since some single instructions hold 1 to 2% of the samples. Together those are 15%.

## A common tick, switched by the rate of verbs

[`experiments/tick-by-verb-rate.patch`](../experiments/tick-by-verb-rate.patch) sends all of a worker's frames on a tick of 250 µs while it has had 12 verbs a tick over the last 10 ms. It was not kept.

One compute thread, three memory nodes, pooled clients and debug builds. Three alternating runs, on a machine so busy that the third pair shows little:

| Clients | Frames a request, without | With | Thousand requests a second, without | With |
|---|---|---|---|---|
| 35,000 a second | 0.81, 1.01, 0.40 | 0.38, 0.40, 0.45 | 35 | 35 |
| 50 that await replies | 0.13, 0.13, 0.12 | 0.11, 0.09, 0.10 | 77, 108, 56 | 52, 77, 62 |
| 8 | 0.71, 0.74, 0.59 | 0.48, 0.51, 0.46 | 57, 67, 29 | 24, 38, 28 |
| 1 | 1.17, 1.27, 0.86 | 0.69, 0.87, 0.83 | 22, 28, 12 | 8, 12, 11 |

It halves the frames of an open load, and costs clients that await their replies a third to two thirds of their rate. The wrong guess was that one client could not reach the threshold: on loopback it probably does, at over two verbs a
request, and then the tick comes and goes. A rate cannot tell many slow clients from a few fast ones. The next thing to try is to send at once when every connection that was lately active is waiting, since no further verb can come.
