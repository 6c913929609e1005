# Why a freeze makes other keys late

## The problem

With pooled clients at 400,000 to 450,000 requests a second, the second of the evening's freeze had a `GET` p99 of 23 to 42 ms on slots that had not moved. [The earlier trace](late-windows.md) left four guesses untested.

**All timings of real processes here are of a shared machine,** whose host withheld up to a third of the CPU time. They had 8 cores, and the pool was in RAM. So we went by counts, by shares of a profile and by the simulator.
The generator noted when each request was due, sent and answered, and by which node. Its clients time out after 250 ms, and then fetch one slot map.

## The trace

Four nodes at 80,000 a second, with 224 connections each. One of the three heirs, after a freeze before the change below:

| From, ms | Answered in 20 ms | Of those, for inherited keys | Median time at the node, ms | Longest wait of its own keys for a connection, ms |
|---|---|---|---|---|
| 140 | 376 | 0 | 0.2 | 0 |
| 220 | 420 | 0 | 2.8 | 0 |
| 260 | 478 | 413 | 7.4 | 44 |
| 280 | 841 | **841** | 4.2 | 33 |
| 320 | 811 | 230 | 5.2 | 22 |
| 360 | 801 | 198 | 5.2 | 11 |
| 440 | 612 | 147 | 2.1 | 1 |

**The late requests wait in the client.** When it gets the new map, it puts a quarter of a second's requests in its queues for the heirs. Those have one request on each connection, and answer at their full rate.
A node cannot serve its own keys first, because it has not been sent them.

| Guess | Verdict |
|---|---|
| Heirs get the backlog at once | Right |
| It goes to too few heirs | Partly. Of eleven survivors, five or six inherited in the mean, and not eight: a light node takes several lots |
| Clients storm the heirs with maps and new connections | Wrong. Neither is among the 30 largest functions, which go down to 0.7% |
| A takeover's reading, or the cycles after it, use the heir's time | Wrong. While heirs were behind, the kernel had 66 to 67% of their time and all of `partition` about 5%. The takeovers had ended by then, and are not what the queue waits for |
| **Not guessed:** the map that the client fetches is stale | Right, and it doubles the backlog |

The same profile shows no system call to save, [as before](rounds.md#where-a-pooled-requests-time-goes). Joins and the shrink were not traced on real processes.

## The roofline

An heir that can serve `C` a second, is asked for `r`, and gets a backlog `B`, keeps its own keys waiting for up to `B/C`, and is behind for `B/(C - r)`.
At 450,000 the frozen node's backlog is 9,600. If `C` is 60,000, an eighth of that takes 20 ms and a quarter 40, which is what was seen.

So about `B r/(C - r)` requests are late, however the backlog is shared. We dealt the lots of 360 model failures: twelve nodes, 256 partitions, Zipf 0.99, and that `C`, which is assumed.
The last columns are the median share of a five-second window that is over 5 ms late. The allowance is 1%.

| Lots, and who gets each | Heirs | Largest share | At 400,000 | 450,000 | 500,000 |
|---|---|---|---|---|---|
| **8, the next in the ring with room** | 6.9 | 0.22 | 0.46% | 0.69% | 1.07% |
| 8, of those the one that has least | 7.4 | 0.17 | 0.45% | 0.66% | 1.03% |
| 11, likewise | 9.1 | 0.17 | 0.39% | 0.58% | 0.89% |
| 16, likewise | 10.2 | 0.14 | 0.37% | 0.55% | 0.85% |
| 64, by load and backlog together | 10.6 | 0.15 | 0.36% | 0.54% | 0.83% |

**In this model the freeze alone ends the pooled evening a little over 500,000,** with nothing else late. To hold 600,000 a node would have to serve about 72,000 a second. That is 14 µs a request, where the floor takes 14.9.
About one freeze in twelve is late at any of these rates, since the node has the hottest key, and no heir has room for it.

## Stale maps

Twelve nodes had 6,000 requests a second, and each was asked for its map every 8 ms. Each run has ten freezes.
A map named the frozen node for up to about 110 ms after the last takeover. Takeovers end near 190 ms, so that races the client's time-out. A client that loses waits for [M26's redirect](planned-heirs.md#the-wasted-moves-had-a-use), at 380 ms or later, or for its next time-out.
That fits the earlier trace's "0.25 or 0.38 s".

An heir reports at once. The planner read the board at its next tick, **and the seats at the tick after that**. Each worker then reads the plan within a beat. Now the planner reads the seats as soon as the board shows a claim (S295).

| | Before | After |
|---|---|---|
| Simulated: from the last takeover until every view has it, mean of 32 losses | 80 ms | **54 ms** |
| Simulated evenings, 16 seeds: late requests in the freeze | 3,981 | 3,788 |
| Its median p99, with the frozen node's keys | 31 ms | 26 ms |
| Evenings in which it had a wait of over 400 ms | 12 | 11 |
| Late requests after the kill | 40 | 7 |
| Real processes, six alternating pairs: a map's median lag, ms | 72, 46, 61, 50, 46, 42 | 51, 31, 57, 26, 43, 38 |
| When the first takeover ended, median, ms | 207, 152, 183, 167, 225, 153 | 207, 168, 241, 183, 189, 146 |
| And the last | 272, 176, 235, 209, 262, 177 | 281, 203, 339, 244, 263, 173 |
| Freezes of ten with a wait of over 330 ms | 7, 1, 7, 2, 8, 0 | 9, 2, 10, 7, 5, 0 |

The evenings are `tenure-sim evening --weight 100 --patience-ms 250`.

**Maps are fresh sooner, but no gain for clients is shown on real processes.** The last row is worse in four pairs, and better in one. In each of the four the takeovers ended later.
We put that down to the host: in three the first did too, which the change cannot affect, and simulated takeovers take 0.2 s either way. In the quietest pair, 91% and then 97% of maps were whole at 255 ms.

## Not taken

| Option | Why not |
|---|---|
| [Sixteen lots, to the heirs that have least](../experiments/wide-heirs.patch) | Heirs went from 5.5 to 8.4, and the largest share from 0.42, 0.34 and 0.32 to 0.22, 0.38 and 0.23. The model gives it a fifth fewer late requests, and no run was quiet enough to show that. Eight simulated evenings, which count all keys alike, showed no gain. Each worker would watch up to twice the owners, which is untried in a large fleet |
| Redirect clients before they time out | A takeover, a plan and a move take about as long as this time-out, even without the 100 ms for which a giver forwards |
| Hold a slot map back while a takeover is expected | It would delay the replies behind it on a shared connection, and helps only clients whose time-out is near a takeover's length |
| Name the planned heir in the map early | If the owner is alive after all, the heir redirects, and [may never serve that slot on those connections](refusals-are-final.md) |
| Refuse the backlog | A refusal costs the kernel as much as an answer, and the request comes back |

What is left is the operator's: spare capacity, or a shorter time-out.
