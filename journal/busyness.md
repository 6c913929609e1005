# How busy a worker is

## The problem

The autoscaler went by CPU use, and a worker uses over half a core at 4% of its capacity. It polls, and with time to spare it makes
a system call for each request, where under load one call carries dozens. We wanted a number that rises with load over capacity,
for pipelined and unpipelined clients alike. Their capacities differ threefold, so a request rate will not do.

## Options

| Measure | Counts |
|---|---|
| CPU | The process's CPU time |
| Turns | Time in turns, so not polling |
| Long turns | Time in turns of over 500 µs, which [balancing](balancing-work.md) already uses |
| Weighted turns | Each turn of length T as T² / (T + 100 µs), since a queue that is served in rounds has longer rounds as it fills |
| **Unavoidable** | Time in turns, less small socket calls that come within 1 ms of another on that socket, in that direction |

One compute thread and three memory nodes on a file system in memory, at 372b504 with `experiments/turn-lengths.patch`, in the dev profile.
300,000 keys of 1 KB, a cache of 5%, 90% GETs, Zipf 0.99. Each rate ran for 5 s, and a closed loop gave the capacity. Figures are percentages:
the range of the two-second windows within each step. Other work kept the 32 cores at a load average of 80, so capacity itself moved during the run.

| 14 pipelined connections, 243,000 a second | CPU | Turns | Long turns | Weighted turns | Unavoidable |
|---|---|---|---|---|---|
| 4 | 53 | 36–40 | 0 | 11–14 | 17–20 |
| 21 | 69–72 | 64–65 | 0 | 24 | 25–26 |
| 41 | 83–85 | 80–90 | 0–37 | 36–57 | 40–58 |
| 58 | 89–91 | 86–88 | 1–2 | 46–48 | 49–50 |
| 74 | 84–88 | 84–86 | 8–30 | 50–60 | 55–62 |
| 90 | 82–90 | 92 | 55–79 | 73–81 | 75–86 |
| 100 | 75–79 | 85–91 | 60–85 | 73–81 | 80–87 |

| 224 unpipelined connections, 71,000 a second | CPU | Turns | Long turns | Weighted turns | Unavoidable |
|---|---|---|---|---|---|
| 4 | 59–64 | 26–28 | 0–1 | 10–13 | 17–19 |
| 21 | 60–67 | 46–49 | 0 | 15 | 23–24 |
| 42 | 62 | 56 | 0–1 | 22–27 | 26–31 |
| 56 | 73–75 | 69–71 | 0–3 | 30–43 | 31–44 |
| 70 | 71–78 | 71–84 | 13–39 | 52–64 | 54–65 |
| 84 | 67–80 | 65–92 | 3–75 | 36–81 | 40–85 |
| 100 | 87–90 | 96 | 94–95 | 87–88 | 92–93 |

An earlier run gave the same picture.

## The choice

CPU and turns are high long before the worker is full, and long turns show nothing until it nearly is. The other two both work, and this
noise barely separates them. Weighted turns need two lines and have the lower floor. But turn length also depends on how bursty arrivals are,
and 100 µs suits only this machine. In the quietest moment that we saw, a closed loop of 800 at its peak had short turns: they weighed
56%, while the time outside socket calls alone was 58%. Reading low near capacity is the worse error for an autoscaler.

So Tenure exports unavoidable time. It costs a comparison for each socket call, and two clock readings for every sixteenth avoidable one.

It is not proportional at the ends. One call a millisecond on each socket puts a floor of about 20% under any steady traffic. At 70% of capacity it
reads about 55% to 65%, probably because some calls that it leaves out cannot be saved, as when an unpipelined client reuses one connection.
So the autoscaler aims for 55%, and not the 65% that we first wrote. A run on a quiet machine should check that figure.

Time outside socket calls, with no further rule, rose evenly too. But it ended near 60% for pipelined clients and 33% for the others, so no one target fits both.

## Set against saturation, step by step

The aim was a signal within ten points of the share of capacity in use. It is **not met**, and the signal is unchanged.

One worker with 64 or 128 partitions, at 1df2b16e with [`work-of-each-turn.patch`](../experiments/work-of-each-turn.patch), in the dev profile. Each step of 1.4 s lay between two saturated ones, whose mean is its capacity.
The load average was 140 on 32 cores, and neighbouring saturated steps differed by up to 30%. One run.

| Percent of capacity in use | | | | | Saturated |
|---|---|---|---|---|---|
| **Multiplexed, 3 members** | **5** | **24** | **55** | **78** | **100** |
| The signal | 28 | 59 | 81 | 70 | 86 to 93 |
| Fullest turns | 18 | 54 | 87 | 70 | 89 to 92 |
| **Multiplexed, 72 members** | **5** | **26** | **56** | **75** | **100** |
| The signal | 35 | 55 | 73 | 78 | 80 to 84 |
| Fullest turns | 4 | 32 | 48 | 72 | 73 to 75 |
| **Pooled, 3 members** | **5** | **28** | **56** | **88** | **100** |
| The signal | 18 | 38 | 59 | 86 | 84 to 87 |
| Fullest turns | 5 | 34 | 55 | 94 | |

So for multiplexed clients 55% means a quarter of capacity, and not the 70% above. That errs towards too many nodes. Since [members share connections](sharing-links.md), it hardly depends on the pool.

**The wrong guess was that batches save only system calls.** Outside them a request took 33 µs at 1.5% of capacity, 8.3 at 15%, 3.6 at 45% and 2.3 when saturated. So no rule for leaving calls out can be right.

**Fullest turns** counts each turn's work `w`: its jobs, its answered verbs and its thousands of bytes. The price of a unit is Σw²T / Σw³ over turns of length T, which is about what the fullest turns paid. The signal is that price times the work in a second.
It needs no constant for the machine. It was the best of five sets of weights and three powers on these same traces, and still errs by 32 points in one row, and reads a saturated worker low in another. Scripts and long values were not tried. So it was not built.

Neither measure rises past saturation. That needs the length of the queue, which is in the sockets and the front's buffers.

## A second try, with a line through the turns

The signal is still unchanged. One worker with 64 partitions had a core of its own, at a draft of b228c7e4 with the same patch, while compilers kept the rest of the machine busy. Each step lasted 2.5 s, and the mean of a closed loop before and after is the capacity. One run of each.

*Slope* fits each turn's length as a + b·w, for the work `w` above, and counts only b·w. That leaves out a turn's fixed cost, whatever the machine.

| Percent of capacity in use | | | | | | | Saturated |
|---|---|---|---|---|---|---|---|
| **Pooled** | **5** | **21** | **37** | **53** | **69** | **85** | |
| The signal | 17 | 31 | 35 | 51 | 54 | 63 | 95 |
| Fullest turns | 6 | 30 | 35 | 55 | 60 | 83 | 97 |
| Slope | 7 | 29 | 35 | 62 | 68 | 84 | 66 to 71 |
| **Multiplexed** | **6** | **22** | **37** | **53** | **69** | **82** | |
| The signal | 34 | 44 | 70 | 85 | 76 | 87 | 95 |
| Fullest turns | 11 | 32 | 80 | 92 | 86 | 92 | 93 to 95 |
| Slope | 16 | 38 | 82 | 91 | 74 | 85 | 84 to 85 |

For pooled clients, fullest turns was within ten points at every step. For multiplexed ones nothing was, nor with small values or half writes.
But that may be the measurement's fault. At 53% a request cost twice what it did when saturated, in turns that were nearly as long, so the core was probably slower just then. Repeat it on a machine with no other work before rejecting either measure.

**A worker cannot see how far it is overloaded** if clients limit their requests in flight. At 101% and at 500% of capacity every window is full, and the rest of the queue is in the client. Only the length of the spell differs.
A signal that rose with that length was not built: busyness was up to 93% below capacity and as little as 88% when saturated, so it would often have asked for nodes that were not needed.
