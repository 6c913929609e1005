# Where a memory node keeps its array

## The problem

A node must answer reads from memory while it makes hundreds of megabytes a second durable, and must answer within a
second of a restart at any size. A mapped file restarts at once, but hands write-back to the kernel, which can stall
the serving thread. Anonymous memory never stalls, but has to be read back before it can serve.

## Options

1. **A shared mapping of the image file**, written back by `fdatasync` (`experiments/mapped-image.patch`).
2. **Anonymous memory, loaded whole at the start.**
3. **Anonymous memory that the node pages in itself.** It answers once it has read the journal. A verb that needs a
   missing 64 KiB chunk is set aside while another thread reads it, and the journal is replayed chunk by chunk.

Option 2 was not built separately: its restart is the time that option 3 takes to load everything.

## Measurements

All come from `crates/memory/examples/load.rs`, on a 32-core virtual machine with one virtio disk (2.4 GB/s of 1 MiB
writes; 105 µs for a 4 KiB write and sync). Other work was running, so the load average is given. Most rows are one
run of 3 to 5 s: trust the large differences only. Latency counts from the actual send. Except where noted, the runs
predate the timer fix described below, so an idle client sent frames less often than it was asked to.

Four nodes of 512 MiB were offered 900,000 reads/s of 1,100 bytes and 200,000 appends/s of 2,000 bytes, with each
segment zeroed before reuse (commit 25ccf5c, load average 18 to 26):

| Image | Reads/s served | Read p50 / p99 | Append p99 | First answer after a kill | Every page read |
|---|---|---|---|---|---|
| Option 3 | 899,000 | 0.5 / 3.1 ms | 7.9 ms | 43 ms | 0.56 s |
| Option 3, again | 898,000 | 1.7 / 12 ms | 22 ms | 45 ms | 0.71 s |
| Mapped | 441,000 | 2.1 / 4.1 s | 4.6 s | 135 ms | 0.21 s |
| Mapped, cold restart | 454,000 | 2.0 / 3.7 s | 4.1 s | 296 ms | 0.72 s |
| Mapped with huge pages, cold restart | 326,000 | 3.8 / 7.4 s | 7.9 s | 214 ms | 0.57 s |
| Mapped with `MADV_RANDOM`, cold restart | 627,000 | 1.0 / 1.7 s | 1.7 s | 33 ms | 20 s |

No mapped variant kept up. With `MADV_RANDOM` the nodes were short of CPU (5.8 cores); otherwise they mostly waited
(1.3 to 2.3 cores). I did not trace why. The likely causes are a write-protect fault for each page after each sync, and
large folios that turn a 2 KB append into a much larger write.

Option 3 was chosen. The mapping wins only in reloading after a kill that leaves the page cache warm. Option 3 also
reaches the disk through two calls, so the simulator runs all of it. Its price is that the array must fit in memory.
A 3 GiB node, freshly initialised, served 60 ms after its process began, and had loaded everything 0.9 s later.

## Then the disk was the limit

Under that load the four nodes wrote 1.9 GB/s, and commits queued behind write-back. Each byte went to the disk three
times: to the journal, to the image, and as zeros when its segment was freed. `experiments/write-back-variants.patch`,
with 256 MiB nodes and a load average of 8:

| Variant | Append p50 / p99, ms | Nodes' cores |
|---|---|---|
| Two writers, 1 MiB pieces (two runs) | 3.0 / 7.2 and 3.3 / 7.6 | 4.4 and 4.1 |
| Zeroed blocks not written (two runs) | 1.2 / 5.5 and 1.3 / 5.9 | 4.3 and 4.3 |
| One writer | 1.8 / 4.1 | 4.3 |
| One writer, 256 KiB pieces | 1.6 / 4.5 | 4.7 |
| 2 MiB pieces | 2.1 / 5.1 | 4.2 |
| Commits at least 0.5 ms apart | 3.4 / 9.1 | 4.0 |
| Commits at least 1 ms apart | 2.2 / 5.5 | 3.9 |

So the image gained a block map, in which a zeroed block costs one bit; and write-back uses one writer until the journal
is half full. Spacing commits saved up to a tenth of the CPU, but puts a floor under every closed-loop writer's latency,
and was left out. It [came back later](#less-time-on-the-disk), for busy nodes only, and [went again](writing-once.md).

## Where the CPU goes

| Four nodes, offered | Served | Cores | Load average |
|---|---|---|---|
| 2 million reads/s, frames every 0.8 ms | all | 2.2 to 2.4 | 4 |
| 2.5 million reads/s and 500 MB/s of appends, before the block map | 2.35 to 2.5 million; saturated | 4.5 to 4.6 | 11 to 13 |
| 80,000 reads/s | all | 1.7 | 44 |
| One idle node | | 0.0002 | 61 |

A read in a full frame costs about 1.1 µs, and a read nearly alone about 21 µs, mostly in the kernel. Waking the client's
core was the largest item in a profile of the mixed load, at a fifth of all samples. So fuller frames matter more than
anything inside the node. The aim of 2.5 million reads/s with 1 GB/s of appends on five cores was not reached: the
journal and the image together would take 2 GB/s of this disk's 2.4, and no quiet run was made after the block map.

## Less time on the disk

In a saturated cluster, the disk threads took 36% of a memory node, mostly in notifying the device and in being woken. Commit
2837c92 changed four things. No figure was kept for any one of them.

| Change | Why in this way |
|---|---|
| Write-back submits its extents together, by Linux's native asynchronous I/O | Containers allow those calls, and often block io_uring. |
| Commits are up to 1 ms apart, in proportion to the rate of reads | A fixed gap would slow a lone writer. A node with few reads has time to spare. |
| Zeroing a block only marks it | Every segment is zeroed between its uses, and every append compares with zeros. |
| Batches are applied in slices | A large commit had held up reads. |

Commit 66c60ed then sent long reads straight from the array, and had short reads' addresses translated in bursts. That halved
the time that a node stalls in prefetches.

## Wrong guesses

- Prefetching a whole record was expected to beat prefetching its first line. It made no measurable difference (2.20
  and 2.33 cores, against 2.28).
- Huge pages looked free. Here the first touch of one took milliseconds, and `init` of a 3 GiB node took 12 s, all on
  the serving thread. Four threads now populate the array in the background (`init`: 0.8 s), and a batch counts a first
  touch as 2 MiB of work.
- `--delay 100us` gave a median round trip of 1,155 µs. The library's `epoll` wrapper rounded time-outs up to a
  millisecond, for every timer in the system. With `epoll_pwait2` it gave 200 µs, against 85 µs with no delay.
- Reno in place of BBR showed no difference that could be told from the noise.
- Recovery first took "no batch at the checkpoint" for an idle journal. A test that wiped the journal showed that this
  drops acknowledged data silently, so a start now needs a batch from the lap that the superblock records.
