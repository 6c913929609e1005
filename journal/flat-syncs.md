# Do a memory node's syncs make the evening late?

## The problem

On a multiplexed connection a `GET` waits for the `SET` before it, so we took the sync's tail for the evening's. Three evenings had a late spell at seconds 31 to 37.
We suspected the kernel's 30 s writeback, our own write-back as the journal laps, and first writes to the image, and planned to spread write-back more evenly.

**That was wrong, and nothing was changed.** The kernel had 0 to 2 MB dirty throughout. On a host that withheld no CPU time the spell was gone, and the same build held one evening at 700,000 requests a second.

## Leaving each part out

The most that a part can gain is what leaving it out gains. In [`leaving-out-the-disk.patch`](../experiments/leaving-out-the-disk.patch) variants take turns by the second, in random order, on one cluster:
12 compute and 4 memory nodes on 16 quiet cores and one disk, with the pool overwritten first. There was one run. Clients' latencies are of the median of each variant's five seconds. All times are in ms.

| | At 500,000 a second: `GET` p99 | `SET` p50 | A commit's p50 and p99 | At 1.3 million: `GET` p99 | `SET` p50 | A commit's |
|---|---|---|---|---|---|---|
| As it is | 2.0 | 1.1 | 0.38, 0.92 | 4.7 | 1.8 | 0.43, 1.2 |
| The image is never written | 2.2 | 1.0 | 0.35, 0.72 | 4.5 | 1.6 | 0.36, 0.75 |
| Commits and placements are not synced | 2.0 | 0.77 | 0.16, 0.51 | 3.5 | 1.3 | 0.20, 0.61 |
| No disk at all | 1.2 | 0.38 | 0.01, 0.07 | 3.8 | 0.81 | 0.01, 0.08 |
| Nothing is placed | 2.2 | 1.2 | 0.37, 0.94 | 4.9 | 1.7 | 0.41, 1.1 |
| An eighth of each connection's share | 2.4 | 1.2 | 0.38, 0.97 | 4.4 | 1.8 | 0.40, 1.1 |
| Short scheduler slices for the disk's threads | 2.1 | 1.2 | 0.40, 0.91 | 4.5 | 1.8 | 0.42, 1.1 |
| Frames are never held | 2.2 | 1.2 | 0.40, 0.97 | 5.0 | 1.7 | 0.43, 1.2 |

So commits are already flat: their p99.9 was 1.5 and 1.9 ms. Perfect write-back would gain less than seconds differ by, and at 1.3 million most of the tail stays with no disk.
On a slower host at that rate, compute nodes had 261 turns a second of over 1 ms, which were 95% CPU time. Memory nodes had 22.

## A `SET` in 0.9 ms

The disk adds about two commits to a `SET`: the rest of the one under way, and its own, on the slower copy. Four nodes made 9,500 commits a second, each of a write and a flush, and this disk takes requests in turn.
A batch that is sealed early only waits in that queue, so we tried spacing commits. That run had the slower host, which withheld most of a core at 400,000.

| `SET` p50, ms | At 400,000 | At 1.3 million |
|---|---|---|
| As it is | 1.5 | 2.3 |
| Commits 450, 550 and 700 µs apart | 1.6, 1.6, 1.9 | 2.3, 2.2, 2.3 |
| One system call for the write and its sync | 1.4 | 2.6 |
| A frame with a write is not held | 1.5 | 2.3 |
| That, and 550 µs | 1.5 | 2.1 |

None was kept. Of all the variants, only those that do not sync reach 0.9. A disk for each node has not been tried.

## Cores at 100,000 a second

| In that run | Memory nodes' serving threads | Their disk threads | Compute nodes | `GET` p99 |
|---|---|---|---|---|
| As it is | 2.8 | 0.7 | 6.6 | 1.7 |
| Memory nodes never poll | 2.2 | 0.8 | 6.7 | 1.9 |
| No node polls | 2.2 | 0.8 | 6.3 | 2.3 |
| That, and ticks twice as far apart | 1.8 | 0.8 | 5.8 | 1.9 |

Polling is under one core of ten, so seven is out of reach this way, and each variant costs latency. Threads were scheduled 90,000 to 100,000 times a second in every row.

## Packets at the servers

Counted at the sockets, in one run. A segment between a compute and a memory node counts at both ends.

| For each request | In all | Frames | Replies | Bare ACKs to memory nodes |
|---|---|---|---|---|
| Pooled, 300,000 a second | 3.39 | 0.27 | 0.36 | 0.08 |
| Pooled, 150,000 | 4.36 | 0.44 | 0.58 | 0.12 |
| Multiplexed, 400,000 | 3.19 | 0.21 | 0.30 | 0.08 |

The aim of 3.2 is for the first row, and is missed.
