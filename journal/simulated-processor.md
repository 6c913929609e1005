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

## The evening

256 partitions and 16,384 keys of up to 256 bytes lie on six memory nodes in three zones. A tenth of the requests are writes, and the hottest key has about a hundredth of all.
Four multiplexing clients send them when they are due, time out after 1 s, and try again for 5 s. Every attempt is in the history that is checked, and all keys are read back after a blackout.

A request is **late** after 100 ms. The **necessary** moves are the partitions of the nodes that went, or an even share for each that came.
A phase that begins with a change of members lasts until every node has partitions and none has moved for a second.

## Today's figures

At 8e39d556, `tenure-sim evening --loses-a-zone --count 8`. The peak is 32,000 requests a second. Every answer was right, no request failed, and no healthy node lost a partition to a takeover.

| Phase | Moves: mean, range | Necessary | Times that | Late | Pool bytes a request | CPU |
|---|---|---|---|---|---|---|
| Four nodes, steady | 2, 0–9 | 0 | | 0.00% | 614 | 61% |
| 4 become 16 | 195, 186–209 | 192 | 1.02 | 0.07% | 589 | 48% |
| Peak | 0 | 0 | | 0.00% | 375 | 46% |
| One is killed | 30, 26–43 | 16 | **1.88** | 0.01% | 412 | 50% |
| A new one joins | 18, 15–22 | 16 | 1.12 | 0.01% | 415 | 47% |
| One is frozen for 2 s | 42, 24–104 | 15 | **2.77** | 1.21% | 436 | 52% |
| It thaws | 18, 11–29 | 16 | 1.12 | 0.01% | 418 | 47% |
| A zone is frozen for 5 s | 222, 162–274 | 84 | **2.64** | 18.9% | 566 | 85% |
| It returns | 95, 79–111 | 88 | 1.08 | 0.02% | 562 | 48% |
| The load falls | 7, 0–30 | 0 | | 0.00% | 562 | 21% |
| 16 become 4 | 222, 210–247 | 196 | 1.13 | 0.02% | 1,267 | 61% |
| Night | 1, 0–11 | 0 | | 0.00% | 736 | 61% |

| Other runs, times the necessary moves | Growth | Kill | Freeze | Zone lost | Zone back | Shrink |
|---|---|---|---|---|---|---|
| `--weight 100 --loses-a-zone`, 10 seeds | 1.08 | 2.00 | 2.38 | 2.18 | 1.04 | 1.43 |
| `--weight 100 --load 40 --withheld 20 --withheld-from-pool 10`, 12 seeds | 1.02 | 1.89 | 2.36 | | | 1.15 |

No request failed in those either. CI runs three evenings at that weight. It allows twice the necessary moves in all, 1.5 times in the growth, and 16 moves at the peak.

### Beside real processes

| On real processes | In the simulator |
|---|---|
| A lost zone moves 2.3 times the necessary partitions | **Reproduced:** 2.2 to 3.5 times, and by the same repeated levellings |
| Its return moves 1.4 to 1.8 times | Less: 1.0 to 1.3 times |
| With a fifth of their CPU withheld and a distant pool, nodes move up to 0.3% of the partitions each second | **Not reproduced** |
| Overload outlasts a burst | Reproduced, in one seed each. After `--burst 150 --patience-ms 250`, 94% of requests were still late 3 to 6 s on. With `--member-rate 1500`, a burst got 4,800 answers a second, where 8,000 were served before it |

For the restless planner, one seed each had `--withheld 20`:

| Weight | Load | Added to the pool's round trip | Requests a second for each node | Moves at the peak |
|---|---|---|---|---|
| 15 | 35 | 5 ms | 4,700 | 0 in 10 s |
| 15 | 60 | 10 ms | 8,000 | 1 in 15 s |
| 3 | 33 | 10 ms | 22,000 | 0 in 10 s |

We had guessed that the weight hid it, since a worker needs 100 unfinished requests to count as saturated. The last row has the real rate, and refutes that.
The real runs had 24 nodes on four cores, 1,024 partitions and a hotter first key. Here each thread has its own core, so one node's work never delays another's, and prices may wander less. That is untested.
The real rate would be only 8 moves in 10 s here, and one real run in three was calm too. **A calm peak in the simulator does not show that a planner is calm.**

### What else it showed

- A node that was frozen for 2 s took 5 to 6 s to get its share back, in every seed.
- A lost zone's longest wait was 4.5 s, with the survivors at 85% of their cores. That is close to the promised 5 s.
- A few requests wait just over 400 ms after moves, even at light load. That is the patience of a connection that is being retired (M6), though we did not trace them.
- When the load quadruples within 2 s of the new nodes' start, and CPU is withheld, moves fall behind it. With the pool 10 ms away, 30% of the growth's requests were late (two seeds).

## Limits

- The planner's constants that count requests are reached later than on real nodes: a relay needs 30,000 a second for one slot, so the usual evening has none. Its allowance for noise is also a larger share of each load.
- At a weight over 40, one put makes a turn long, so a worker seems behind sooner than a real one.
- Memory nodes pay for verbs and bytes without the weight, so they are never the limit unless `--member-rate` makes them so. That charges their core, and is only a rough model of a narrow link.
- Scripts, collections, TLS and polling cost nothing of their own.

## The control plane's tests

Twelve tests steered real partitions on real threads, with sleeps of up to 11 s. No recipe asserted balance, the reuse of cells or relief for a strained worker, so all twelve moved to `scenario/steering`.
They make the same assertions for four seeds each, and wait 30 simulated seconds where they waited 90 real ones. With the simulator's other unit tests they take 10 s.
