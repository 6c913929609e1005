# Nodes that are slow but alive

## The problem

One compute node of three was stopped for 50 ms in every 100. It kept its keys, `GET` p99 went from 1.3 to 51 ms, and 200 callers got a third of their rate. A memory node that did the same took p99 from 0.6 to 35 ms.
A takeover needs 150 ms of silence and a verdict of lag a sync of 60 ms, so neither applied, and `status` said nothing.

## What to measure

| Option | Verdict |
|---|---|
| Latency of requests, inside the node | Not built. A stopped process does not see how long a request lay in its socket, and a node with no keys has none to time. |
| Probes by the witnesses | Not built. They come four times a second, and a slow witness blames its ward. |
| Pressure or throttling figures from the kernel | Not built. Each covers one cause, and none covers a link or a hypervisor. |
| **The beats** | Chosen. They cost nothing more, go on while a node is avoided, and exist in the simulator. |

## How to compare

The first draft held one percentile against the peers' same percentile. On paper that blames someone every few windows: if 8% of everybody's samples are late, one node in nine has five late of 32, and its peers usually fewer.
So a node's *usual* delay is held against its peers' *worst*. That test alone would miss a steady 10 ms beside peers with a noisy disk, so there is a second, a step lower on both sides.

A worker that is flooded or runs long scripts is late too, and its load would follow it to any other. So its thread's CPU time is reported, and only a peer that does about as much counts against it.

A memory node may be slow from load alone, and no worker knows its whole load. So it is tried: if a peer then falls far behind the avoided node, that was a mistake, the node returns at once, and the next verdict takes four times as long.

## What to do

A slow worker keeps nothing (M4). A share in proportion to its speed would mend the rate and not p99, for which it would need under 1% of requests. The share in proportion (M7) is for when the others have no room, or its delay does not stand out.

For memory nodes I first meant to add a grade of `Health`. But "not sound" also means an outage: cleaning avoids the pair, checks give way, and survivors are moved. Slowness may last for good, so it is only a reason not to be one of a partition's usual members.

## Measured

Three compute and six memory nodes with their files in RAM, at 30,000 pooled requests a second, on a machine with no other work. One run each. The figures are each second's p99, in ms.

| Fault | Of | Before | Its first seconds | Afterwards | 200 callers, a second |
|---|---|---|---|---|---|
| None | `SET` | 1.3 to 1.7 | | 1.4 to 3.3 | 103,000, 118,000 |
| A compute node stops for 50 ms in 100 | `SET` | 1.5 to 2.7 | 53, 52, 52, 33 | 1.6 to 1.8 | 96,000 |
| A memory node does | `SET` | 1.4 to 1.8 | 49, 49, 30 | 1.5 to 1.7, and twice 3.5 or 4.7 | 101,000 |
| It restarts with replies 10 ms late | `SET` | 1.4 to 1.5 | 35, 20 | 1.4 to 2.2 | 94,000 |
| Its syncs take 40 ms | `SET` | 1.4 to 1.7 | 40 | 1.4 to 1.8 | 106,000 |
| It shares its core with a spinner | `GET` | 1.1 to 1.2 | | 1.7 to 2.8 | 89,000 |
| **A compute node does** | `GET` | 1.2 to 1.4 | | **8.3 to 9.0** | 79,000 |

`status` named a node in the first four faults, and none without a fault. **A shared core is not noticed.** Probably a timer wakes the thread promptly, while a thread that has given way to the spinner waits; that was not traced.

With 96 workers on 16 cores, where the whole pool is overloaded, memory nodes were found slow 31 and 119 times in two runs, and a worker once. So no member is now found slow while the median one often takes 15 ms. That change was not measured there.

M7 has only been tested against a model of a worker with half the speed.
