# The job and its target

## The problem

A ride-hailing service keeps 400 million keys of 1 KB of live trip and driver state, and sends 2 million requests a second
at its peak, 90% of them reads, heavily skewed. Its compute fleet goes from 24 nodes to 96 and back every evening, and
nodes crash routinely. Writes must be durable and every key linearizable. The caches of the largest fleet hold 1% of the
data.

We were given one measurement of what people use today. Durable Valkey Cluster took about 30 s to go from 4 to 16 nodes
at 200,000 requests a second, moved 1.7 GB, and had a worst second with a GET p99 near 480 ms, on unmoved keys too. In a
store where the owner holds the data, a change of fleet is a copy, and it comes when the fleet is busiest.

## Options for the target

| measure | for | against |
|---|---|---|
| Saturated throughput | Easy to compare | Says nothing about the evening. A closed loop hides stalls. |
| Time to rebalance | It is what differs | A store can rebalance at once and then be cold for a minute. |
| Peak goodput: the highest open-loop peak held through a whole evening, with GET p99 at most 2 ms and SET p99 at most 10 ms in every second, and every answer checked | Includes joins, a kill, a freeze and cleaning; cannot be won by giving up correctness | Sensitive to a noisy machine |

We took peak goodput as the measure that matters, and twice durable Valkey's saturated throughput on the same cores as
the bar for speed.

## What that implied before any code

Twice 3 million requests a second on 16 cores leaves 2.7 µs of CPU a request, for compute and memory nodes together, with
about 0.4 pool reads and 0.1 durable writes in it. A system call costs about that much, so nothing on a request's path can
have a system call, a wake-up or a sync to itself. That is why the executor works in turns and flushes at the end of each.

The development machine's disk took 120 µs for a 64 KiB direct write and its sync, and 3.3 GB/s in 1 MiB writes (`fio`),
so we expected CPU and not the disk to be the limit.
