# Crossing into the next segment

## The problem

Batches overlapped only within a segment. The one that filled it waited for all before it, and went alone. Those behind waited for both. A segment of 128 KiB holds about 118 writes of 1 KB, so this came a thousand times a second at a peak of 1.2 million.

## The roofline

By arithmetic: a partition then has 1.6 batches in flight, so each crossing delays about 3.4 writes, which is 3% of them, by up to two round trips of 1.7 ms.
On a multiplexed connection each of those holds up the `GET`s behind it, and only 1% may be late. A crossing need delay none.

## Options

| | Delayed for each crossing | Cost | |
|---|---|---|---|
| Close a segment early, when nothing is in flight | Those behind it | About 4% of all space | Not built |
| Let batches follow one that crosses, which itself waits | About half as many | None | Not built |
| Put the count of unsaved batches in the footer | None | A new format, and a level | Not built |
| **Send the new segment's part first, and the link last (S231)** | None | None | Built |

The old rule existed because a copy could have the link and not the rest. It would then end in the new segment's first marker, which counts no unsaved batch, and an heir would take those before it to be on both copies.
A connection's mutations apply in order, so sending the link last removes that state. Heirs are unchanged, and those of earlier releases read such a log by the rules that they have.

`crates/model/src/appends.rs` finds the fault with the link first, and none with it last. The simulator did not find it in 200 s, since both pieces nearly always share a frame. Its sabotage `S231` breaks the footer instead.

## What it gained alone

Twelve compute and four memory nodes on 16 cores and one disk, at a steady 1.2 million a second. The two took turns on one cluster, in steps of 1.6 s.

| | `GET` p99 in each step, ms | Late, median | `SET` p50, ms | Batches a second that needed a whole append | Cores withheld |
|---|---|---|---|---|---|
| Alone, as it was | 5.8, 5.1, 11, 9.0, 7.9 | 3.3% | 2.11 | 3,855 | 0.16 |
| **Behind others** | 5.0, 6.0, 8.1, 10, 4.2 | 1.3% | 1.92 | 2,380 | 0.09 |

The count is as predicted: five other variants that crossed behind others had 1,990 to 2,910, all late batches. The gain in latency is not proved, since those five were 1.3 to 2.9% late.
