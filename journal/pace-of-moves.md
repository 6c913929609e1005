# The pace of moves, and levelling under overload

## The problem

[At full size](where-the-time-goes.md) the fleet made 350 to 500 moves a second ([B632](bugs/B632-moves-take-a-minute.md)), and an overloaded, uneven fleet made 22 in 46 s ([B631](bugs/B631-no-moves-under-overload.md)).
The links would allow a doubling in under half a second. The aim was 3 s.

**Round trips of 8 ms did not reproduce it,** though that was the first guess. With 2,048 partitions on 4 and 16 simulated nodes, growth took 2.5 s and the shrink 2.1.
With unequal machines and withheld CPU as well, they took 3.2 and 2.5. What did was the *tail* of round trips, so the evening now has `--pool-jitter-us`, beside `--partitions` and `--uneven`.

## Causes

| Cause | Rule |
|---|---|
| Each loading of over 250 ms halved the room, and each quicker one added one. If a third are slow, the room stays near four | M2 |
| Room began at one and ended at 32, so even quick moves took five rounds to reach their pace | M2 |
| Nearly every worker counted as saturated, and none that did could be given anything. We had blamed the room for that too | M31 |
| A saturated worker's rates are its capacity. With 694 partitions it seemed to have as much as one with 256 | M31 |
| One that was late, and served less than the mean, was excluded, so it could not even give | It now counts as overloaded if it has more partitions than the mean |
| A price was put on the partition, and not on the worker. A slow receiver was overfed, and a hot partition on a slow worker seemed too heavy for any other | M7 |

The last four were found by reading, and have unit tests or show in the simulator. The full-size logs do not have what would prove them.

## How many moves at once (M2)

| Option | Outcome |
|---|---|
| A fixed window, as a share of a worker's partitions | Not built. On a narrow link it queues megabytes ahead of clients |
| Judge a move beside the present round trip | Not built. On a crowded link both wait in one queue, so the ratio says nothing |
| Slow moves may have as many bytes as other traffic had meanwhile | Built. If an open load fills over half of a link, the room grows without end, since longer moves see more traffic. A unit test showed that |
| As many as all traffic amounts to in 250 ms, or in 24 round trips | Built. `moves_on_slow_links` failed requests in three runs of three, where the old rule failed none in two. Probably looks at the seats counted as proof of capacity, and crowding lengthened the round trip |
| **As many as would load in that time, or as all traffic amounts to in 250 ms, with 16 KiB added to each move** | Chosen. Three runs of four passed, and the other had four `TRYAGAIN`s. Those ran side by side on four cores |

## How fast (M30)

There were budgets for bytes and for load, each with a floor and a faster rate for a hurry, and leavers had their own. Now 35% of the load may move each second.
It had been 15%, or 30% in a hurry, and twice those for leavers. 35% is about the least that lets a shrink to a quarter end in 3 s. **No other share was timed.** [Unpaced joins were late](joins.md#what-each-idea-buys).

## Measured

Three seeds each of `tenure-sim evening --weight 200 --uneven 200 --pool-delay-us 2600 --patience-ms 5000`. *Before* is b824f41a, and *after* is b228c7e4, which also has [cheaper moves](../docs/internals/moves.md).
*Alone* is seed 0 with a draft of these rules and the old moves. The rules were not measured apart from one another.

| Seconds until nine tenths have moved, of 2,048 partitions at `--load 30` | Before | Alone | After |
|---|---|---|---|
| Jitter of 12 ms: 4 become 16 | 4.1 to 4.5 | 2.6 | 2.4 to 2.6 |
| 16 become 4 | 3.9 to 4.8 | 1.5 | 1.2 to 1.9 |
| 20 ms, and `--withheld 15`: 4 become 16 | 7.3 to 8.3 | 4.1 | **3.7 to 4.0** |
| 16 become 4 | 10.1 to over 12 | 2.9 | 1.9 to 2.8 |

The quicker shrink costs something while it lasts. In the last row its p99 was 0.28 to 1.05 s, where it had been 0.22, and its longest wait 2.2 s, where it had been 0.8.

| 1,024 partitions, jitter of 12 ms, and 10 s at the peak | Before | Alone | After |
|---|---|---|---|
| `--load 80`: p99 after it, in s | 4.2 to 4.7 | 0.20 | 0.14 |
| Failed requests, in all three | 2,045 | | 0 |
| `--load 92`: p99 after it | 5.0 to 6.3 | 4.1 | **2.5 to 3.6** |
| Failed requests | 13,071 | | 4 |

At 92 the mean node is 88% busy, and a few stay at 100%. In the one run that we traced, their excess was within the margin for noise, and a node that was working off its backlog shed far too much, and got some back later.

The usual evening, `--weight 100 --loses-a-zone`, with eight seeds each:

| Phase | Times the necessary moves: before | After | Late: before | After |
|---|---|---|---|---|
| 4 become 16 | 1.05 | 1.03 | 0.92% | 0.00% |
| One is killed | 1.06 | **1.31** | 0.01% | 0.00% |
| A new one joins | 1.23 | **1.48** | 0.01% | 0.00% |
| One is frozen | 1.33 | 1.23 | 1.5% | 1.3% |
| It thaws | 1.22 | 1.08 | 0.01% | 0.02% |
| A zone is frozen | 1.18 | **1.28** | 18.1% | 18.8% |
| It returns | 1.05 | 1.10 | 0.18% | 0.07% |
| 16 become 4 | 1.36 | 1.07 | 3.7% | 0.00% |

So the shrink is no longer worse, and [the margin for levellings](../experiments/levelling-beyond-the-noise.patch) was never tried. Losses move more, perhaps because a worker that alone is behind now has no margin.

On real processes, on four shared cores where the scripts want eight, and so at lower rates:

| | Three runs |
|---|---|
| A steady load of 200,000 a second on 24 nodes that stall: moves | 0, 0, 0 |
| A zone of twelve nodes is stopped at 100,000 a second: times the necessary moves | 0.98, 1.08, 1.06 |
| It returns | **1.62, 1.35,** 1.08 |

No request failed. The old build was not run so. Two of the returns were levellings, in which no partition goes home, and we did not find why. In the two worse runs, nodes were also relieved, since twelve shared two cores.

On 24 rented servers with 100 million keys, one run took 4 s for each doubling, and **10 to 12 s** for the shrink. Full size has not been run again.

## Three more finds

- **A kill halted a join (M32).** The 12-node evening kills a node 0.5 s into its second doubling. All goals were dropped, and none were set until 0.5 s after the last takeover, while five old nodes bore the load of six.
- **A thawed node stood idle for 5 s (M33).** In one real evening, an heir meanwhile had 1.5 times the mean, and nearly all the late requests. In the simulator the node now has its share after 1.4 s, where it took 5.1.
  If it freezes again within 6 s, its heirs wait up to 1.5 s longer. Why that heir was not relieved is a guess: busyness ends at 100%, where the others had about 90%. So one that is behind now counts as 15% dearer, and has no margin. That has only a unit test.
- **Exchanges for nearness ignored bars (M6).** After one simulated shrink, a survivor closed its connections, and their requests waited 2 s. They now heed bars, so more partitions may stay far from their copies.

## Open

- The planner, with the mover and without relays and tests, grew by about 160 lines. It was meant to shrink.
- A levelling knows prices only while some worker is short, so a shrink gives a slow machine a full share at first.
- With fewer than 16 partitions, or keys that hashing does not spread, a worker's median partition says nothing of what is held back.
