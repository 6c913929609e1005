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

## What is left

- A miss costs a task and several table entries that belong to its partition, and so are cold. One set of tables for the
  worker would stay in the cache; the profile puts that at about 3%.
- A pipelined connection is written to once for the hits at its head, and again when its misses are back. Holding the first
  write would save sends, at the price of latency.
- Threads that share partitions under locks were not built.
