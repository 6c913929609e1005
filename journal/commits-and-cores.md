# A commit's tail: requests, cores and the host

## The problem

On a multiplexed connection nearly every `GET` waits behind a `SET`, so the evening's p99 is the tail of the commits. [The last search](what-the-disk-costs.md) left two leads and a guess about bytes.

**Two changes cut the disk's requests and a commit's wake-ups. Neither shows a gain in latency beyond the noise, and the gap to a pool in RAM is not closed.**

Fleet runs had 12 compute and 4 memory nodes on 16 cores of a 32-core virtual machine, with one disk (ext4 with no journal, no forced unit access). Variants took turns on one cluster, after a flood of `SET`s.
[`disk-variants.patch`](../experiments/disk-variants.patch) has the switches and the script. It is the final form, which lacks the flush through another file.

## Where the bytes and requests come from

Before the changes, at 1.4 million requests a second, of which 140,000 are puts of 1 KB:

| For all four nodes, a second | MB | Requests | The least |
|---|---|---|---|
| The journal | 305 | 5,600 | 300 MB: two copies of each record |
| Placed: survivors and index pages | 187 | about 1,950 | About 80 MB, by a model of the best cleaner |
| Write-back: appends that outlive the journal, and first blocks | 63 | about 2,000, of which 1,500 are up to 8 KiB | None |
| Flushes | | 5,200 | One a commit |
| The rest of the disk's count: inodes, marks and checkpoints | little | about 3,200 | None on a file system with a journal |

Side logs are journal bytes, and were not counted apart. They fit in the 5 MB between the first row and its least.

**The roofline.** The memory nodes add only 14% to what they are sent, so no design of theirs can remove more. The rest is the cleaner's, and follows from a pool of 1.5 times the data.
At 35 µs a request and 1.4 to 4.5 GB/s, the image's requests take 14% of the disk's time, and all the bytes 12 to 40%. Commits fill what is left.

So the redesigns were rejected on paper. Writing each byte once saves 11% of the bytes at most. One file for journal and image saves the placements' syncs, and gathering, below, shows that those do not matter.

## What each variant gained alone

Three steps of 2 s each, at 1.4 million. The host withheld 33 CPU seconds, mostly during the first of the three.

| | `GET` p99, ms | Late, median | A commit's mean and p99, ms |
|---|---|---|---|
| As it was | 70, 15, 15 | 12% | 0.66, 2.8 |
| No image at all | 17, 10, 10 | 3.3% | 0.45, 1.2 |
| Placements are not written | 385, 12, 6.0 | 4.6% | 0.56, 3.4 |
| Write-back is not written | 119, 16, 7.4 | 12% | 0.61, 2.5 |
| Single blocks are not written | 184, 11, 34 | 14% | 0.61, 2.6 |
| Placements gather for 3 ms | 82, 23, 12 | 15% | 0.58, 2.7 |
| That, with a rest after each burst | 90, 23, 18 | 17% | 0.65, 2.8 |
| For 8 ms, with rests | 328, 16, 17 | 16% | 0.59, 2.7 |
| A short scheduler slice for the committing thread | 205, 5.1, 15 | 12% | 0.66, 3.0 |
| A mapped mark | 148, 20, 22 | 12% | 0.64, 3.3 |
| A flush through another file, so no inode | 737, 14, 17 | 9.1% | 0.63, 3.5 |
| The serving thread submits one asynchronous write, with short slices | 40, 5.8, 7.9 | 2.3% | 0.53, 2.0 |

**Gathering was a false lead.** It cut the image's syncs from 866 a second to 247, and gained nothing. The asynchronous commit looked like the cure, and was built. Two later runs at 1.2 million did not bear it out:

| | Late, over four steps | Median of five, in another run | The serving thread waits for a core |
|---|---|---|---|
| A blocking commit | 2.0% | 1.3% | 17 to 19% of the time |
| **The committing thread submits it (S241)** | | 1.3% | 12% |
| The serving thread submits it, with short slices | 0.9%; 3.7% under another placing of threads | 2.7% | 7% |
| S241, with short slices | | 2.4% | |
| S241, and the image has no bursts | | 2.9% | |
| Blocking, with the disk's threads kept to the serving thread's core | 1.5% | | 21% |

All of these have S240. Without it, the third row had 16% late in the first run, but the host withheld three times as much CPU in those steps.

## The two changes

They are kept for their counts. These are of a small cluster on a busy machine, with 25,000 puts a second for 10 s, in one run each.

| | Before | After |
|---|---|---|
| Switches of the committing thread, for each commit | 3.15 | 2.02 |
| Its CPU time for each commit, leaving out the kernel's workers | 76 µs | 52 |
| What the image's thread gave the block layer, with flushes and inodes | 13,850 | 10,728 |

**S241: one synchronous write, submitted asynchronously.** The sync then runs in a kernel worker, on the core that takes the disk's interrupt. Here that was not one of the servers' 16, so some of the saving is work moved.
A disk with forced unit access should need one request for a commit. None was tried.

- The serving thread must not submit. That call blocks while a file system is frozen, and reads and heartbeats would stop.
- `O_DSYNC` was chosen over a flag on each write, which a file system in user space or a sandbox might ignore.
- The `DSYNC` of rustix 1.1 is really `O_SYNC`, which would wait for the file system's journal at each change of the file's time. A test guards the flag.

**S240: a segment's first block goes with its placement.** It needs no new format, since a start already ignores a block that the journal replaces.
The simulator catches its three sabotages within five seeds. Of six faults put in by hand, the random crash test caught two, so three more got tests of their own. The sixth, a stale flag, seems harmless: write-back always cleans that block first.

## The footprint

The files span 7.7 GiB, and the disk is fast [over only 6.5](fresh-pools.md#the-cause). Journals of 192 MiB bring them to 6.4. In evenings at 1 million a second:

| Journal | Late windows | `GET` p99, ms | CPU seconds withheld |
|---|---|---|---|
| 512 MiB | 3, 3 | 6.0, 5.0 | 3.6, 2.3 |
| 192 MiB, which writes 13% more | 4, 2 | 6.1, 4.5 | 4.1, 0.8 |

So that was a wrong guess too, or 6.4 is still too near. Folding the image onto 256 MiB would give the bound, and was not run.

## What stands in the way

- **The host.** In those four evenings the p99 followed the CPU time withheld. That appears when all the cores spin and the disk is busy, probably because the disk is a thread of the host's.
  With 7 generator threads in place of 14, a batch's round trip fell from 1.77 ms to 1.32, and its p99 from 5.7 to 3.2: more than any change to the product gave.
- **A flood's wake.** The 30 s after one were the worst in every variant, and one evening had two stalls of a second on all nodes at once.
- **Survivors.** Of the image's parts, only leaving them out helped. Fewer would need another cleaner, or a larger pool.

## Members of one process

With 72 members a worker should keep 80% of its rate with three. [`members-share-threads.patch`](../experiments/members-share-threads.patch) measures what sharing would gain.
One worker had a core, and three processes of 24 members two more, in RAM. A development build took the mix with 1,024 in flight, at a load average of 130. Each column is one round.

| Thousand requests a second | | | | Over the first row |
|---|---|---|---|---|
| 3 members | 242 | 208 | 253 | |
| 72, as it is | 83 | 104 | 109 | 0.35, 0.50, 0.43 |
| One committing thread for each process | 108 | 139 | 127 | 0.45, 0.67, 0.50 |
| **One thread for its port and all its members** | 154 | 218 | 163 | 0.64, 1.05, 0.65 |
| Both | 123 | 151 | 165 | 0.51, 0.73, 0.65 |

So the cost is more in the hops between port and member than in separate commits. **None of this is shipped, and 80% is missed.** To share a thread, a member must open its files elsewhere, and end its own tasks when its disk is erased.
It matters only where members outnumber cores. On a disk, [a shared journal](what-the-disk-costs.md#one-commit-for-the-members-of-a-process) is still the larger gain.
