# Where a request's CPU time goes

## The problem

The aim is twice durable Valkey Cluster's throughput on the same 16 cores. The first complete version (commit 0b7738f) was
slower than Valkey. All runs below are `tenure bench steady` with 12 compute and 4 memory nodes on an otherwise idle
32-core virtual machine, unless they say otherwise. **Each is one run**, and the host's other tenants move them by about
15%, so only large differences mean anything. Current figures are in `docs/performance.md`.

| saturated | requests a second | CPU a request |
|---|---|---|
| Tenure, first version, pipelined | 2.09 million | 6.9 µs: 5.6 in compute nodes, 1.3 in memory nodes |
| Valkey, `appendfsync always`, pipelined | 2.39 million | 4.5 µs |
| Valkey, no persistence, pipelined | 4.36 million | 3.6 µs |
| Tenure, first version, unpipelined | 439,000 | 32 µs |
| Valkey, `appendfsync always`, unpipelined | 390,000 | 25 µs |

Our wrong guess was the machine. We had budgeted 1.3 µs for a compute node, but here even Valkey with no persistence takes
3.6. Twice durable Valkey is more than that ceiling, while Tenure also carries 670 bytes a request to and from the pool.

## The profile

Of a saturated, pipelined compute node (`perf`, three compute nodes and one memory node on four cores):

| share | where |
|---|---|
| 45% | Kernel: waking the peer 7%, zeroing pages for socket buffers 5%, copying in and out 7%, the rest TCP |
| 7% | `memmove` and `memcmp` |
| 47% | Tenure, with no function over 3.5%. The hottest instructions are all first touches: an index page's header, a received record's header, a cached entry, a slab's slot. |

A memory node spends about two thirds of its time in the kernel. Unpipelined, 63% of a compute node is kernel time, and 46% is
inside `send`, which on loopback also runs the receiver's half of TCP.

## What we tried

| change | result | kept |
|---|---|---|
| Stop moving a 4 KiB array of slices for each write to a client | It had been most of the 11% spent in `memmove` when unpipelined | yes |
| Poll for a moment before sleeping | At 1 million requests a second, GET p99 went from 6.1 and 6.8 ms to between 3.1 and 3.8 (and to 56 ms in one run, in which the generator stalled too). In an evening at 600,000, p99 at the peak went from 6.3 to 3.8 ms, for 31% more CPU. | yes, for 250 µs, and only while events come that close together |
| Reno instead of the machine's BBR | 1.47 to 1.65 million saturated, which is within the noise | yes: it removes a pacing timer and 1% of the profile |
| Huge pages for compute nodes | 128,000 to 138,000 requests a CPU second, within the noise | no: 10 MiB more resident memory breaks the cache's budget (`allocator.md`) |
| Pinning each node to a core | 1.89 to 2.18 million saturated. With polling, GET p99 was 1.7 ms at 1 million. | no: it is the operator's to do, and the comparison does not pin Valkey either |
| 128 or 2,048 requests a turn, instead of 512 | 1.96 and 2.07 million, against 2.18 | no |
| Prefetching index pages and received replies (`experiments/prefetch.patch`) | The page lookup's 2.5% of the profile became 1.5% in the prefetch and 1.1% in the lookup. We think the cost is walking nested page tables, which a prefetch does not hide. | no |
| io_uring for a turn's small reads and writes, one call each (`experiments/io-uring.patch`) | Unpipelined, on four cores of a busy machine, three alternating runs: 170,000, 240,000 and 194,000 a second, against epoll's 241,000, 163,000 and 202,000 | no |

io_uring had little to win: entering the kernel is under 2% of the profile, and the TCP work behind each call is the same. It
also needs a second path wherever it is blocked, as in Docker's defaults. Multishot receives and registered buffers were not
tried.

## Counting instructions

We had read the flat profile as cache misses, and that was our second wrong guess. The same binary on the same core took 1.9 µs a
request in one run and 3.3 in the next, and eight cores answered 1.47 and 2.43 million a second within one minute. We think that the
virtual cores are hardware threads whose siblings come and go; if so, instructions are what is scarce. Timing here cannot show a
gain of 5%, but Callgrind can. It had crashed on every node, because `rustix` looked for the vDSO where Valgrind has none; its
`use-libc-auxv` feature cures that.

One saturated node ran **9,400 instructions a request**, about three times what we would have said.

| change | instructions a request |
|---|---|
| Before | 9,400, of which 780 in `memcpy`, mostly moving a 200-byte operation from hand to hand |
| Box the operation; look a key up in the cache once; no `collect` for one key; one task for all of a worker's loads; short RESP headers by pattern (8073524) | 7,400 |
| Fat LTO and one codegen unit | 7,400, for three times the build time. Not kept |

What remains is flat again: executing a job 460, checksums 440 (fewer with AVX-512, which Valgrind lacks), admitting 250, the index
330, the slot 310, re-encoding index pages 350. With half the requests writes, re-encoding pages is a tenth of all.

## The whole machine

A closed loop piles its requests up at the slowest node: the median `GET` takes 4 ms and the p99 90. So the slowest core sets the
rate. Each figure is one run of 5 s on 16 cores of an idle machine, 12 for compute nodes unless it says otherwise.
The weight of a miss and the ways of polling are in `experiments/saturation-variants.patch`.

| change | requests a second | kept |
|---|---|---|
| After the changes above | 2.71 million; 2.18 while the host was short of cores | |
| Count a miss double when balancing | 2.29 and 2.44 million, and the busiest node had 1.2 times the requests | no, but [a longer trial won](balancing-work.md) |
| No polling | 2.86 million pipelined, but 428,000 unpipelined | no |
| `PAUSE` between polls, to spare the sibling | 2.29 million | no |
| Two nodes for each core, so that the kernel balances (eight cores of a busy machine) | 0.98 and 0.89 million, against 1.47 and 2.43 | no |
| Replies to a burst wait up to 0.5 ms for each other | 2.50 to 2.85 million; with 13 compute cores, 3.09 to 3.32. At a moderate rate it sends 5% to 11% fewer packets | yes |

**The generator was part of the unpipelined figure.** A quarter of a saturated node's time went on the interrupt that wakes a
sleeping generator thread, which is why Valkey with no persistence had measured no faster than Tenure. With a generator that polls
for 100 µs, 464,000 became 548,000 and 657,000. Valkey is measured with the same generator.

**These gains mostly did not show in the final comparison.** It ran for 10 s after the pool had turned over, with 16 generator
threads, on a host that withheld 1% to 4% of the CPU time; the runs above had 5 s, less cleaning, often 8 threads, and a quiet
host. There it was 2.16 million against `baseline`'s 1.99, with ranges that touch, and 13 compute cores were no better than 12
(1.96, 2.05 and 2.22 million). The generator's threads turned out to matter most: with 4, 6, 10 and 16, Tenure later answered 2.9, 2.7, 2.6 and
2.2 million, probably because polling threads take the servers' sibling threads. Durable Valkey goes the other way, 1.5 to 2.5
million, so each is now measured near its own best. Against `baseline` measured in the same way, the pipelined gain of all this work is
18% in the median, with ranges that overlap, and unpipelined there is none.

## More nodes than cores

At 500,000 requests a second, six nodes on six cores had a `GET` p99 of 0.95 ms, and eight nodes 3.1 ms. A busy node always finds
events, so it never slept, and kept a shared core until the scheduler's tick. It now yields after every turn. A trace of context
switches then shows two nodes alternating every 30 to 200 µs, and no wait over 0.7 ms. In four runs side by side, p99 was 1.3, 1.9,
2.2 and 9.7 ms, against 2.7, 2.8, 5.9 and 113. A short scheduler slice added nothing. A node stops yielding if its neighbour keeps the
core for 2 ms, since yielding to one that does not take turns would starve it.

## What the fixes of 0.2.1 cost

Turns were cut short at 4 ms ([floods.md](floods.md)), which might have cost batching. Three alternating runs on a quiet machine:

| | 0.2.0 | b7fd6c2 |
|---|---|---|
| Pipelined, million a second | 3.50, 3.44, 2.93 | 3.58, 3.63, 3.56 |
| Unpipelined, thousand a second | 759, 749, 673 | 724, 679, 700 |

The ranges of the unpipelined runs overlap. In four alternating evenings at 1 million, 0.2.0 had 3, 7, 3 and 4 late seconds, and
5973526 had 10, 6, 11 and 1. With doubled limits it was 1, 5, 1, 1 against 1, 1, 1, 1, and the CPU a request was the same. The peak's
p99 sits at the 2 ms limit, so these runs neither show a loss nor rule one out.

The comparison with Valkey ran twice within an hour, on nearly the same code. At 5973526 the medians were 3.34 against 2.62 million
pipelined, and 726,000 against 487,000 unpipelined, with one run of 392,000 in a round when the host withheld CPU time. The docs give the
second run, which is lower, because it is of the final code. The 3.62 million of 0.2.0 was another day's host: Valkey had 2.88 then.

## What is left

- Twice durable Valkey is about 3.2 µs a request for all 16 cores. The kernel's TCP alone takes about two thirds of that, since
  each miss crosses two sockets. Only a transport without the kernel, such as RDMA, would change it.
- A memory node copies each short read once more than it must, and each write once more for write-back. That was 10% to 18% of its
  time, and waking its disk threads 11% to 13%, before commits were spaced (2837c92). Sending long values without copies moved the
  64 KiB and 1 MiB rows from 32,000 and 2,530 a second to 34,000 and 2,890, in one run each on different days.
- Sixteen nodes that share twelve cores cannot use them evenly. [Threads](threads.md) have their own entry.

## How far the headline moves

Three sets of three runs, on commits whose request paths are the same. Requests a second, as medians and ranges.

| Commit | Pipelined, millions | Durable Valkey | Ratio | Unpipelined, thousands | Durable Valkey | Ratio |
|---|---|---|---|---|---|---|
| 7f8695e | 3.67 (3.45 to 3.68) | 2.78 | 1.32 | 713 | 490 | 1.46 |
| 98f96ce | 3.45 (2.01 to 3.57) | 2.58 | 1.34 | 659 | 364 | 1.81 |
| de6b2a3 | 3.51 (3.45 to 3.81) | 2.36 | 1.49 | 682 | 473 | 1.44 |

The ratios differ because Valkey's figures do. None of it is a gain.

## Tried with two copies

Three runs each on a quiet machine, while the memory nodes' disk was the limit, so none of these is settled. None was kept.

| change | result |
|---|---|
| No polling | At 100,000 a second, 10.1 to 10.4 cores against 14.3 to 14.7. `GET` p50 0.38 to 0.54 ms against 0.18 to 0.23. Pooled, 447 to 488 thousand against 470 to 545. |
| That, with huge pages and no lingering of replies | Pooled, 455 to 545 thousand. Multiplexed was lost in the noise. |
| `x86-64-v3`, fat LTO and one codegen unit | Multiplexed 0.95 to 1.33 million against 0.90 to 1.34; pooled 380 to 499 thousand against 398 to 484 |

Even without polling, a lightly loaded worker sends about one frame for each request. Fuller frames, not less polling, are the way to 7 cores.
