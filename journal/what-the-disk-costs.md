# What the disk costs the evening

## The problem

With the pool in RAM the evening holds 1.1 million requests a second. On the disk it did not hold 900,000. A bare prototype, the floor, holds more on the same disk with as many bytes, so we blamed our pattern of writes.

**That was only partly right, and the gap is not closed.** There are three limits, and the floor escapes the first by touching only 1.7 GiB.

All runs had 12 compute and 4 memory nodes on 16 cores of an otherwise idle 32-core virtual machine, with one disk (ext4 with no journal). No answer was wrong.
[`phases-of-a-commit.patch`](../experiments/phases-of-a-commit.patch) has the switches, and [fresh-pools.md](fresh-pools.md#the-commands) the form of the commands. Traces are of `perf record -a -e 'block:block_rq_*'`.

## The roofline

| | |
|---|---|
| Synced writes of 1 MiB, over up to about 6.5 GiB of different blocks | 2,000 MB/s, and 1,400 on the first lap |
| [Over more](fresh-pools.md#the-cause) | 400 to 750 MB/s, with stalls of 5 to 35 ms |
| What the mix writes at 1.1 and at 1.5 million | 440 and 570 MB/s, over 8 GiB of files |
| A lone commit: a write and a flush, since the disk has no forced unit access | 0.15 ms |
| Four journals that commit at once | 0.28 ms |
| Our commit at 1.2 million, mean | 0.51 to 0.57 ms: 0.2 to write, 0.27 to sync, and 0.07 between threads |

1. **Bytes.** Even the tight pool spans more than the fast range, and from about 1.1 million it writes more than the slow rate. So it has spells in which a write's p99 is 4 ms, mostly after a flood.
2. **The host.** While it withholds 0.3 to 0.6 of a core, the disk stands still for over 2 ms in 3 to 9% of the time, in flushes and single blocks as in anything else. The floor's p99 is then 4 to 9 ms, against 1.5.
3. **The image.** On a quiet host, it adds 2 to 4 ms to a `GET`'s p99 at 1.2 million.

| Requests a second, on a noisy host | Commits | Flushes | Metadata | Image: long | Image: up to 8 KiB |
|---|---|---|---|---|---|
| Tenure at 1.1 million | 3,500 | 3,000 | 1,900 | 1,750 | 1,100 |
| The floor at 1.5 million | 4,900, with its image | 3,300 | 970 | | |

## What each change gained alone

Variants took turns on one cluster, in steps of 2 s at 1.2 million. The host withheld 2.6 CPU seconds in all.

| | `GET` p99, ms | Late, median | `SET` p50, ms | A commit's mean and p99 |
|---|---|---|---|---|
| Bursts counted in bytes, as it was | 10, 7.8, 6.7, 4.9, 8.4 | 3.3% | 2.11 | 0.51, 1.64 |
| **Counted in requests too (S190)** | 7.0, 9.5, 6.0, 7.2, 7.8 | 2.4% | 2.11 | 0.56, 1.75 |
| That, and placements gather for 3 ms | 7.4, 5.6, 4.9, 5.8, 4.7 | 1.3% | 1.95 | 0.53, 1.59 |
| That, and commits by asynchronous I/O with short slices | 5.8, 20, 4.7, 6.4, 5.2 | 1.4% | 1.82 | 0.50, 1.56 |
| The image is never written | 14, 3.9, 3.2, 3.5, 3.5 | 0.2% | 1.76 | 0.42, 1.13 |

**S190 was my main guess, and it gained nothing beyond the noise.** Write-back could hand the disk 64 single blocks at once, and in the trace those took longer than whole segments. It is kept because it bounds that wait.

The next two rows each start from S190. They were the best leads, and [neither held up](commits-and-cores.md).

## Other options

- **The file system's metadata.** Without a journal, ext4 writes the inode in the first sync after each change of its time: 250 times a second for each node, and the floor pays that too.
  Flushing through another file avoids it, and made a commit about 11% shorter on a noisy host. Nothing promises that such a flush covers our write, so it is not shipped. `lazytime` was not tried.
- **The mark** takes 5 µs of a commit. **Real-time priority** for the committing thread showed no gain.
- **The generator's spinning threads** might have starved the host's disk thread. With 7 in place of 14 the p99 was 4.2 to 6.7 ms against 5.0 to 7.2, leaving out a run that met limit 1. The floor's did not change.
- **The single blocks** are probably the first of each placed segment. By arithmetic they take 3% of the disk's time. S240 now spares them.

## One commit for the members of a process

A probe without the product committed 16 KiB for each member, in three alternating runs of 1 s. These are medians, in ms.

| Members | A thread and a journal each, as it is | One thread, which submits all the writes and then all the syncs | One shared journal |
|---|---|---|---|
| 4 | 0.28 to 0.30 | 0.26 to 0.30 | 0.14 to 0.15 |
| 16 | 0.57 to 0.60 | 0.60 to 0.64 | 0.22 to 0.23 |

So sharing a thread gains nothing. **Sharing the journal would save a half to three fifths, and is not built.** It needs a new format, in which one member can still be erased alone. It would not help the evening above, whose members are four processes.

## The last late windows

At 7efdb31b, on a quiet host and with 7 generator threads, an evening at 1.1 million had one late window: that of the freeze, with 3.8 to 6.9 ms in each second.
In RAM, single seconds of 4.4, 9.0 and 4.5 ms came with the second join, the freeze and the shrink. The disk lifts the peak's p99 from about 2.5 ms to 4, which leaves the freeze no margin. Which phase of the freeze costs most was not traced.
