# What limits pure writes, once the disk does not

## The problem

After [placing](placing.md), twelve nodes took about 200,000 uniform `SET`s a second with the disk half idle and the compute nodes two thirds busy. The median was 9 ms and p99 over 250.

## A wrong guess: too few cycles

A worker runs four cycles at most. Each takes a dozen round trips and frees room for about 600 puts, so slow cycles cap the rate. With one worker and `--delay 10ms` that was so:
up to sixteen cycles, as free space falls from 6% to 2%, raised 15,000 a second to 30,000 (one run each). On a quiet machine with twelve workers it lost, in three alternating runs:

| | Four (d2f79bc) | Up to sixteen |
|---|---|---|
| Uniform `SET`s, thousand a second | 233, 193, 177 | 141, 174, 188 |
| Bytes sent to the pool for each | 4,930 to 5,100 | 5,190 to 5,410 |

At a moderate rate it also lengthened the longest waits. It is `experiments/cycles-at-once.patch`, and may pay where the pool is far away.

## Placements in one go

Placements were written 256 KiB at a time, each piece behind other nodes' commits, so more cycles could only lengthen that queue. Now all that wait are written together, up to 2 MiB.
With three workers on a busy machine, 102,000 and 95,000 a second became 121,000 and 115,000, though other changes came between the two builds. Twelve workers on the quiet machine then took 241,000, 238,000 and 192,000, where 9493c1a took 175,000, 172,000 and 129,000.

## The limit was not found

It was [found later](steady-cleaning.md).

- A closed loop gathers at its slowest node, so a long p99 shows only that one node is slow. Pure `GET`s have it too.
- Partitions saw 3 to 13% free on their pairs in one run. If members are unevenly full, the fullest one's puts are rationed while others have room. Not measured by member.
- A put costs the memory nodes about as much CPU as the compute nodes, and they have 4 cores of the 16. A third of their serving threads' time is copying.

## The evening

`evening-12` at 700,000 a second, multiplexed, on a quiet machine; three alternating runs, all linearizable and with no failed request. Late `GET` windows, of ten:

| a1a5019 | 3fb8f5c | That, never [holding frames](holding-frames.md) |
|---|---|---|
| 6, 3, 6 | 6, 2, 4 | 2, 4, 2 |

None held. Most late windows have a spell of about five seconds with p99 at 10 to 40 ms, which comes at any load and in all three builds. It looks like the host's disk, but no floor was run beside it to show that.

## Against the last release

Saturated on a quiet machine, in thousands a second: three alternating runs, with steps of 3 s, all linearizable.

| | 9493c1a | a8eeacb |
|---|---|---|
| Uniform `SET`s | 116, 161, 177 | 199, 278, 259 |
| Multiplexed | 2,007, 2,358, 2,115 | 1,847, 2,258, 2,337 |
| Pooled | 458, 469, 436 | 424, 484, 496 |

In the same sitting `chaos` passed twice through six gateways, with 3.76 million operations each.
