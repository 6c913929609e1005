# Earlier figures from separate machines

The manual gave these until [a later run](where-the-time-goes.md) replaced them. They are of releases before 0.4.0, unless they name a commit. [Scale](scale.md) says how they came about,
and two runs with short values [have their own page](losing-a-zone-at-the-peak.md).

An earlier release ran the evening on 250 machines: 400 million keys of 1 KB on two copies, at 2.2 million requests a second. At the peak, one memory
machine lost power and another was destroyed. No answer was wrong, and no request failed there. It **misses its targets** for waits, joins,
growth and 1,000 nodes, and requests failed when the fleet shrank to what could barely carry them.

| Role | Virtual machines (AMD EPYC, 4 GiB a core) | Each ran |
|---|---|---|
| Memory | 116 of 3 cores; one had been lost and repaired | A node of 9.8 GiB. The pool was 1.5 times each copy, and about 92% used. |
| Compute | 96 of 4 cores | One thread, with 42 MB of cache |
| Load | 38 of 5 cores | One generator thread, with reads and writes on the same connections |

Their network was tunnels in user space, with round trips of 1 to 3 ms. The load machines lost packets, and one generator's p99 was twenty
times another's, so latencies say as much about that network as about Tenure. Machines can differ in speed by two times. Each figure is from one run.

## The evening

90% reads at Zipf 0.99, and one more key at 200,000 requests a second, for eight minutes.

| With no event under way | 24 nodes | 48 nodes | 96 nodes |
|---|---|---|---|
| Requests a second | 700,000 | 1.2 million | 2.2 million |
| `GET` p50 and p99, in the median second | 33 and 614 ms | 24 and 88 ms | 34 and 419 ms |
| Verbs a read that fetch data | 0.57 | 0.47 | 0.30 |
| Pool bytes, frames and confirmations a request | 839, 0.23, 0.24 | 821, 0.22, 0.26 | 796, 0.22, 0.28 |

| Target | Measured | |
|---|---|---|
| Every answer is right, and every written key is read back | None wrong of 948 million | met |
| No request fails at the peak, through two kills, a freeze and both memory faults | None | met |
| No request waits over 1 s there | Up to 6.4 s, and 3.4 s with no event. With a tenth of the machines and load: 0.64 s, and 0.23 s for the memory faults. | **missed** |
| A killed or frozen node's partitions are served | After 0.23 to 0.48 s | |
| `status` is well after 10 s without power | 13 s after the node's start, as it finished loading | |
| `repair` of the destroyed node, at the peak | 8.7 GiB in 243 s, in another evening on these machines. That was without [its slowing down for clients](../docs/operations.md#when-a-memory-node-fails), so expect longer. | |
| In a join, p99 stays within 1.5 times a quiet second's | 1.6 times as 48 joined 48. The 24 were already seconds behind when 24 joined them. | **missed** |
| Pool bytes a request stay within 1.25 times | 1.6 and 1.5 times in the joins' worst seconds, and 1.6 in the leave's | **missed** |
| 70 nodes leave | 307,000 requests failed, and 15 leavers ran out of time. A repair was under way. That was before [leavers kept their keys](../docs/clients.md#when-a-node-leaves), which has not been run at this size. | **missed** |
| At most 0.4 verbs a read at 96 nodes | 0.30, or 0.33 without the hot key's reads | met |
| 85% efficiency from 24 to 96 nodes | 827,000 and 2.72 million a second when saturated: 82% | **missed** |

**The nodes that stay must have room.** Here 700,000 a second was 85% of what 24 could answer, and they also had to load 11,000 partitions.

## 1,000 compute processes

On the same 96 machines and keys, at 500 requests a second each. No request failed, and no answer was wrong.

| Processes | 96 | 1,000 | Within 1.5 times? |
|---|---|---|---|
| A killed node's partitions are served (three kills) | 0.09 to 0.13 s | 0.21 to 0.70 s | **no** |
| A frozen node's | 0.21 s | 0.40 s | **no** |
| The median node's frames a second with no requests, cleaning included | 205 | 51 | yes |
| `GET` p99, and the longest wait | 12 ms, 0.4 s | 95 ms, 2.1 s | |

The 1,000 shared 384 cores. Live ones lost about 150 partitions to heirs in 27 s, most of them on one machine.

## Beside Valkey

40 million keys, on machines of 3 cores, in alternating runs. Valkey 9.1 had 22 machines, each with a primary and another's replica, `appendfsync always`,
and a node time-out of 2 s. Tenure had 11 for memory and 10 for compute, with one thread each.

| | Tenure | Valkey |
|---|---|---|
| Saturated, a second (two runs; a repair ran during Tenure's first) | 540,000 and 610,000 | 2.05 and 1.87 million |
| `GET` p50 and p99 at 200,000 a second | 11 to 12, and 45 ms | 3 to 4, and 18 ms |
| Doubling the nodes that serve, at 100,000 a second | 7 s | 187 s |
| A machine with data is destroyed, at about 200,000 a second | Nothing lost; waits up to 0.14 s | 3 acknowledged writes lost; waits up to 3.3 s |

At commit d35bfb9, with all four cores of eight machines in use, Tenure answered 497,000 a second and Valkey 1.18 million, in [one run each](separate-machines.md). Both filled their links, on which Tenure moves about 2.4 times the bytes.
