# Following the load

## The problem

The busiest worker sets the limit for the fleet. With twelve saturated workers and pooled clients, the least, median and most busy were at 58%, 72% and 97%. Loads within 1.14 times the mean were left alone, and so were costs within 1.2 times.

The evening's hot set also drifts one key at a time, and the hottest key is three quarters of a worker's share. By the generator's seed it moves at 16.9 and 36.9 s, and the second hottest at 12.1 and 32.1 s.
Counts by node showed one at 1.7 times the mean just after 32.1 s, and its relief began at 33.0. That is at the time of [the stall that was not explained](evening-events.md#not-explained), though the stall of all nodes was not seen again.

## What changed

- **M10.** A worker looks for shifts at each beat, falls as well as rises, so the planner knows at once who has room. A partition is judged beside its worker's others, or every stall of the disk would be a shift.
  The planner's patience of 0.3 to 1 s guards against changes that reach all workers, and a shift is not one.
- **A pressed worker sheds above 1.06,** and differences in cost count from 3%. A report's rates are rounded to 4%, so it now carries the error of their sum.
- **A levelling follows a takeover** as soon as the last partition has been taken, where it waited 500 ms.
- **Slots return to a worker that redirected them** only if the imbalance does harm ([B173](bugs/B173-moves-on-slow-links-fail-requests.md)).

## Measured

Twelve workers on 16 cores, saturated, with the pool in RAM. Each is one run, and **the two columns are from different hosts and run lengths**, so only the spread compares. The changes were not measured apart.

| | Before | After |
|---|---|---|
| Pooled: least, median and most busy | 62, 83, 97 | 74, 85, 92 |
| Thousands a second | 492 | 460 in the first second, and 520 to 607 from the third |
| Multiplexed | 63, 92, 95 | 92, 96, 99 |
| Thousands a second | 2,408 | 2,411 to 2,862 |

Later runs that measured only seconds 2 to 5 still showed about 73, 86 and 99.

A pooled evening in RAM at 420,000, which was near nine tenths of that host's capacity, had three late windows of ten. The hottest key's move at 16.9 s still kept one worker late for 0.9 s.
A worker joins at 17.0 s, and by reading, the relief then waited for other joiners and for the budget. It no longer does. That has a unit test, and no run on quiet cores.

## What a freeze costs (K23)

A multiplexed evening in RAM at 1,400,000, before these changes, had one late window. It was the freeze's: 1.3% of its reads were late, most of them at heirs.

Clients hold about 250 ms of the frozen node's requests, and then queue them ahead of the heirs' own keys. At a utilisation of u, that makes about 0.42% × u / (1 − u) of a five-second window late, with twelve nodes.
So no pacing at the heir can hold the evening above about 0.7 of capacity, since the queue is in the client. More heirs spread it, and do not shorten it in sum.

## What did not help

- **Swapping a heavy partition for a lighter one** (`experiments/swapping-partitions.patch`). In the balancer's model of twelve workers, the busiest had 1.078, 1.049 and 1.044 times the mean with 64, 128 and 256 partitions.
  Swaps made that 1.058, 1.048 and 1.042.
- **Emulating twelve cores on three,** by sleeping for each request. It showed the imbalance at the peak falling from about 1.17 to 1.07. But its latencies followed the machine's other work. In one pair of runs the freeze cost 1.8% where it had cost 0.9%:
  an heir's backlog may have been taken for a shift, so a partition that has just arrived now has none.
