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
