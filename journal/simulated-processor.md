# A processor for the simulator

## The problem

Simulated code took no time, so busy time was always zero. No seed had ever made a worker short of capacity, priced a request or used up a time slice.
Random runs had at most 8 partitions and 7 clients, and nothing counted moves. So the planner and admission could be judged only on real processes, on a noisy machine.

## The design

A turn still runs at one instant of the world. Each cost moves the **thread's own time** on: its clocks show that, what it sends leaves that much later, and its next turn waits for the end.
The host charges for turns, calls and bytes. Product code marks the rest with `hooks::spend`, which a release build removes.
Real and simulated hosts keep the same account, `Busyness`, so the rules of [busyness](busyness.md) run in both. A pause that strikes within a turn counts as busy, as it does on a real thread.

| Work | µs | Weighed |
|---|---|---|
| A turn, a receive, a send | 1, 2, 6 | No |
| 1 KiB either way; a verb, at each end | 0.25; 0.5 | No |
| A request at its front; its job in the store | 1; 1 | Yes |
| A key that the cache lacks | 3 | Yes |
| A put; merging it in a cycle; copying an index entry | 10; 1.5; 0.025 | Yes |

The totals are those of real nodes: about 2 µs for a cached `GET`, and 14 for a `SET`. Their division among the rows is a guess.

| Option | Why not |
|---|---|
| Only delay the next turn, by the sum of its costs | No time slice would end, so one turn would take a whole backlog, and replies would leave before their work was done |
| Charge the real time that the code took | A seed would not replay |
| Count requests from the bytes on the wire | It sees no miss and no cycle |
| Real rates | Sixteen half-busy nodes serve 1.6 million requests a second. The simulator does about 25,000 |
| Slow the whole core fifty times | A send would take 0.3 ms, and heartbeats would be much of the load |

So a request has a **weight**, 50 by default: it costs as much as that many, while calls and heartbeats cost what they really do.

Costs are zero unless a run sets them. 120 seeds printed the same operations, probes and recovery times before and after the processor came.
