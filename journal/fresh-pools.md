# Why a fresh, roomy pool is slow

At 513b6629, an evening at 1.4 million requests a second had waits of seconds on a fresh pool of four times the data, and none on a tight one. The guess was first writes to the image, which is allocated but not filled.

It was still so at 7efdb31b, and writing the image once beforehand did not cure it. **[The cause](#the-cause) is the span that is written. [Cleaning young segments](#cleaning-young-segments) ended the failures, but a wait of 1.9 s remains in one run of three.**

## The runs

Twelve compute and four memory nodes had 16 cores of an otherwise idle 32-core virtual machine, with one virtual disk (ext4, mounted with `discard`). There were 2 million keys of 1 KB, in two copies.
Three variants took turns, three times, each on new files: fresh, tight, rewritten. Each loaded the keys, took 8 s of saturating `SET`s, and then 10 s at a steady 1.4 million, with 90% `GET`s.
**No answer was wrong.** A request counts as failed after 5 s.

| | Fresh, 4 times the data | Rewritten, 4 times | Tight, 1.5 times |
|---|---|---|---|
| Loading, s | 7.5, 5.4, 5.7 | 15.0, 8.4, 8.1 | 5.0, 4.7, 5.2 |
| **The flood:** thousand `SET`s a second | 88, 250, 250 | 189, 156, 188 | 344, 353, 328 |
| Disk writes, thousands | 73, 191, 190 | 103, 87, 99 | 165, 171, 160 |
| GiB written | 2.8, 7.5, 7.5 | 5.6, 4.7, 5.5 | 9.0, 9.3, 8.6 |
| Mean time of a write, ms | 3.1, 1.2, 1.2 | 1.4, 1.8, 1.4 | 0.68, 0.66, 0.68 |
| Flushes, thousands | 4.6, 11.9, 11.8 | 10.1, 8.1, 9.6 | 19.3, 21.0, 19.0 |
| Disk busy, s | 8.1, 8.0, 8.0 | 8.0, 8.0, 8.0 | 7.9, 7.9, 7.9 |
| CPU seconds withheld | 0.2, 0.2, 0.3 | 0.2, 0.2, 0.2 | 0.9, 0.3, 0.7 |
| **At 1.4 million:** thousands served a second | 604, 886, 696 | 1,046, 1,160, 1,170 | 1,400, 1,400, 1,399 |
| Failed requests, millions | 6.3, 1.4, 4.6 | 0.18, 0, 0 | 0, 0, 0 |
| `GET` p99, ms | failed in all | failed, 4,588, 4,194 | 19, 18, 217 |
| Longest wait, s | 9.5, 5.1, 5.1 | 5.3, 4.6, 4.4 | 0.04, 0.05, 0.31 |
| Disk writes, thousands | 135, 172, 152 | 131, 143, 140 | 185, 179, 158 |
| GiB written | 4.5, 5.6, 5.1 | 5.4, 5.5, 5.4 | 5.6, 5.6, 5.6 |
| Mean time of a write, ms | 2.7, 1.9, 2.3 | 1.6, 1.1, 1.1 | 0.36, 0.38, 0.46 |
| Flushes, thousands | 12.3, 17.5, 13.2 | 23.2, 26.7, 26.7 | 47.3, 45.3, 36.8 |
| Disk busy, s | 15.9, 15.6, 16.0 | 15.0, 13.9, 13.7 | 10.9, 10.8, 10.8 |
| CPU seconds withheld | 1.1, 7.6, 3.8 | 0.6, 2.9, 1.5 | 3.9, 3.6, 6.5 |

The disk's figures are differences of `/proc/diskstats`. Those at 1.4 million include 1 s of warming, and the draining of the backlog.

The disk alone, before those runs, took these times for 1 GiB of zeros, in direct writes of 256 KiB. Each column has three files.

| First pass after `fallocate` | Second pass | After `fallocate -z`, which marks the extents unwritten again |
|---|---|---|
| 0.74, 0.69, 0.64 s | 0.61, 0.58, 0.57 s | 0.74, 0.66, 0.68 s |

## What they show

- **The waits are a backlog.** The load needs 140,000 `SET`s a second, and the roomy pool served only 43 to 84% of the load. In the two rewritten runs with no failure, the p99 climbed for six or seven seconds, and then fell only slowly.
- **The roomy pool does not ask more of the disk.** At 1.4 million it made no more writes, bytes or flushes than the tight one, but each write took 2.4 to 7.6 times as long. The memory nodes used less CPU, too.
- **First writes are at most a part.** Rewriting raised the rate served by half, and left waits of over 4 s. It slowed the flood in two pairs of three. A plain first pass cost only 12 to 21% more than a second.
- **The disk seems to slow down once enough different blocks are written.** The last two fresh floods ran at 240,000 to 320,000 a second for five or six seconds, and ended at 111,000 and 151,000.
  By then they had been given about 7 GiB, and the whole tight pool is under 6. The rewriting itself, of 15.6 GiB by four writers, ran at about 640 MiB/s, against 1,400 to 1,600 for a first pass over 1 GiB.

So my next guess is a cache or a limit on dirty data in the host, which the tight pool fits and the roomy one does not. If so, the cause is the span of the image that is written, and not its age, and the tight pool's figures flatter this disk.

## What they do not show

- The rewriting ended just before the load, so the host may still have been busy with it. It also wrote zeros, which a host need not store. Either could hide a gain.
- The very first run was far the slowest. It alone met a new machine, so blocks or RAM that the host had yet to allocate may add to the cost.
- No roomy pool was aged by a whole lap of real writes, and no other disk was tried.

To settle it, first leave the product out: write random bytes in laps over 4, 8 and 16 GiB, directly and with syncs, and compare the later laps. Then age a roomy pool, let it rest, and repeat these steps.
If the span is the cause, try claiming the most recently freed segments first. Do not fill the image at the first start on this evidence: that took 24 to 26 s here.

## The cause

Without the product, one writer made direct, synced writes of 1 MiB of random bytes, in laps over three files in turn. There was one run. The figures are MB/s, for each GiB.

| File | First lap | Later laps |
|---|---|---|
| 1 GiB | 1,429 | 1,954 to 2,091 |
| Then 4 GiB | 1,397 to 1,441 | 1,982 to 2,205 |
| Then 14 GiB | 1,285, 953, then 396 to 754 for 8 GiB, then about 1,800 | About 2,100 for 5 GiB, 1,378, then 449 to 683 |

So the disk acts as a cache of about 6.5 GiB before a device of about 450 MB/s, and age matters little. A roomy pool cleaned only segments that were almost dead. So every append outlived the journal, and was written back to a new part of the image.

**Claiming recently freed segments first was a wrong guess:** workers already did, and little was being freed.

## Cleaning young segments

Under skewed keys, two thirds of a log segment die while it is still in the journal. S191 cleans it then, so that the disk writes the survivors and not the whole. One run each, with 2 million keys, saturating `SET`s and the pool in RAM:

| Bytes for each put, both copies | Journal | Placed | Written back | Sent to the pool |
|---|---|---|---|---|
| 3 times the data | 1,712 | 58 | 1,610 | 1,723 |
| **With S191** | 1,732 | 467 | 266 | 2,189 |
| That, at Zipf 0.8 | 2,257 | 913 | 226 | 3,055 |
| 1.5 times | 1,777 | 1,266 | 284 | 2,962 |
| With S191 | 1,758 | 1,245 | 269 | 2,947 |

So a roomy pool's disks write 27% less, and its images 56% less. **It costs 27% more bytes sent,** which is still less than a tight pool sends. Its CPU was not measured. A tight pool is unchanged.

On the disk, with a fresh pool of 4 times the data, 8 s of flood and then 7 s at 1.4 million, in three alternating pairs:

| | Without | With S191 |
|---|---|---|
| CPU seconds withheld | 11.1, 0.4, 0.6 | 1.8, 0.6, 1.9 |
| The flood, thousand `SET`s a second | 243, 261, 257 | 251, 341, **153** |
| Thousands served a second | 789, 978, 753 | 1,399, 1,293, 1,399 |
| Failed requests, thousands | 1,136, 402, 267 | 0, 0, 0 |
| `GET` p99, ms | failed in all | 270, **1,835**, 10 |

A whole evening on a roomy pool was not run. The rule does nothing for even keys, or where the data is many times the journals, as at full size. There each put is still written twice.

- Raising the bar for all victims was rejected on paper: even keys would be cleaned as in a tight pool, and no byte saved.
- The first version took three quarters of any journal for usable. With journals of 128 MiB it sent 250 bytes more a put and saved none, and it used up the garbage that a test of idle owners needs. Write-back's margin is now left out.

## The commands

The judge is not in this repository. `POOL` is 4 or 1.5, and `BIN` is the release build, or the wrapper below.

```sh
judge evening-12.toml --backend tenure --bin "$BIN" --dir . --json report.json \
    --set "seed=$RANDOM event=[] shape=[[0,1]] warmup_s=0 cluster.compute=12 cluster.pool_x=$POOL stream.0.drift_s=1000" \
    --step 'duration_s=8 closed=2000 stream.0.mix=[0,1,0]' --step 'warmup_s=1 duration_s=10 rate=1400000'

fallocate -l 1G probe
dd if=/dev/zero of=probe bs=256K count=4096 oflag=direct conv=notrunc,fsync
```

The wrapper copies each image onto itself after `init`, while the memory nodes are idle. It is only for a pool that will be thrown away.

```sh
#!/bin/bash
tenure=$(dirname "$0")/target/release/tenure
[ "$1 $2" = "init --pool" ] || exec "$tenure" "$@"
"$tenure" "$@" || exit
for image in judge-*/*/disk/image; do
    dd if="$image" of="$image" bs=4M iflag=direct oflag=direct conv=notrunc,fsync status=none &
done
wait
```
