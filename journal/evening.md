# The evening, a hot key and overload

The aim is that no event makes a second late. The present figures are in [elasticity.md](../docs/elasticity.md) and
[hot-keys.md](../docs/internals/hot-keys.md). Runs here used an independent load generator and checker, on rented 32-core virtual machines, with 16 cores for the nodes,
unless they say otherwise. Each is one run. The machines' hosts varied greatly: they withheld from 0.2 to 412 CPU seconds a run.

## Why seconds were late

We traced each late request by 10 ms and by node, and timed every turn of over 1 ms with its longest task and its CPU time
(`experiments/slow-turns.patch`).

| Suspect | Found |
|---|---|
| Every join had a late second | The generator's own doing. It forked to start a node, which stalled its threads for 15 to 40 ms, and with pooled connections it grew its descriptor table. Our copy does neither. Its checks and limits are unchanged. |
| Synchronous logging | No. An evening writes about 100 lines, and none took over 0.1 ms. |
| Background stints of 4 ms | No. Of an evening's turns on all nodes, at most 116 were over 1 ms because of a cycle, and the longest took 2.4 ms. |
| Redirects | No. Redirected requests were under 1% of the late ones in every late second of an evening. |
| Cold caches | No. Pool bytes a request rose by 5% to 15% in a join. |
| Moves | A little: see below. |
| The backlog after a takeover | It shares the heirs' connections, and delayed other keys by 30 to 100 ms. That makes one second late if the node was a busy one. Nothing was tried against it. |
| **More processes than cores** | Most of it. With 16 compute and 4 memory nodes on 16 cores, every second is late, on all nodes at once. Pooled at 300,000 a second, p99 is 0.9 ms with 10 compute nodes and 4 to 8 ms with 16. |

We expected that polling was to blame for the last, and were wrong. In `experiments/waiting-variants.patch` the variants take turns every half second within
one run. These are percentages of requests that were late, with 16 compute nodes and the data in RAM:

| | Multiplexed, 600,000 | Pooled, 300,000 |
|---|---|---|
| Polling, and giving way after each turn (kept) | 11 to 26 | 3 to 9 |
| That, with a scheduler slice of 100 µs | 14 to 26 | 1 to 7 |
| Neither | 46 to 58 | 19 to 38 |
| Neither, with the short slice | 50 to 56 | 21 to 47 |
| Only memory nodes poll | 58 to 71 | 28 to 46 |
| Giving way without polling, with the short slice | 15 to 53 | 16 to 27 |

Polling for up to 2 ms, and not giving up after a long wait for a core, were within the noise (`experiments/polling-variants.patch`), on a host that withheld CPU.
So this is not cured, and it sets the peak goodput. A core for each node was not tried, and nor were fewer nodes with more threads.

## Overload kept partitions moving

A saturated worker reports what it can serve, so the planner fed the slowest and never settled. [The earlier cure](floods.md) froze all loads for 30 s, and only
after many deaths. Two general rules replace it:

- A saturated worker is given only partitions that have no other home. It counts as such until its running means have forgotten the spell. A
  false alarm costs little, since others can still take load from it.
- In an unchanged fleet an imbalance must last 1 s, or 0.3 s if it is gross or the giver is saturated. A rise in traffic reaches workers' reports at different times.

Six nodes on four cores of a busy machine, overloaded for 10 s, made 568 moves before and 30 after with multiplexed clients, and 340 and 7 with pooled ones. The later runs were offered half as much again.

Saturation was first taken to mean long turns. That missed a flood of writes, which strains no processor, so a queue of 20 ms of requests counts too. A milder
queue does not, because a slow disk would then stop all balancing. It also failed when turns were cut to 128 requests, which a test of relays noticed.
Now a turn that leaves work over counts, however short.

With clients that give up after 1 s and send their oldest request first, nearly every answer in an overload comes just too late. That queue is in the client,
so we count answers, and not timely ones.

## The pace of moves

A partition stops for three commits and a few reads, and whatever is pipelined behind a request for it waits too. The receiver's polling had also slowed to
4 ms by the time a giver read the plan; it now stays at 1 ms for 150 ms.

On paper, moving many partitions at one instant should delay fewer requests than moving them one by one (`experiments/moves-in-rounds.patch`). It lost:
the receivers' reading of logs came all at once. Four nodes join four and leave again, at 500,000 multiplexed requests a second, with the data in RAM:

| | `GET` p99 of the quiet seconds, ms | Worst second of the join | Of the leave |
|---|---|---|---|
| 20% of the load a second | 2.9 to 6.1 | 6.3 | 6.1 |
| That, with prompt polling | 2.3 to 4.7 | 5.0 | 5.8 |
| In two rounds a second | 1.9 to 3.5 | 6.0 | 18 |
| In one round a second | 1.3 to 4.7 | 3.3 | 16 |
| 10% a second, with prompt polling (kept) | 1.4 to 3.6 | 3.9 | 3.1 |

The quiet seconds differ as much as the variants do, so only the loss of the rounds is certain. The slower pace makes a doubling take 5 s. A saturated fleet keeps the faster one.

At full size, a floor of 8 s for any rebalancing overrode the limit of 15% of pool traffic. That floor now applies only to a saturated or idle fleet, and otherwise is 30 s.

## Relays only for a strained owner

One key at 200,000 requests a second, over a steady 200,000 on eight nodes, multiplexed, with the data in RAM. `GET` p99 of all keys, after the first hot second:

| Clients' addresses | Relays | None |
|---|---|---|
| 1 | 1.6 to 4.5 ms | 1.6 to 2.3 ms |
| 14 | 1.3 to 1.7 ms | 1.7 to 2.1 ms |

Relays spread the hot key's writes over connections that other keys share. Without them the owner gives its other partitions away, and other keys' p99 was 0.6 to 0.8 ms, against 0.5 to 0.9 ms before the key
turned hot. So an owner that copes now keeps its clients. We did not delete relays: with pooled clients the fleet answered about 275,000 of 400,000 requests a second when one node had all the key's clients, and 350,000 with them spread.

## Other evenings

We wrote three, and tuned nothing to them.

| | Traffic | Events |
|---|---|---|
| City | Drivers' positions of 96 to 256 B, 60% writes with expiry; trips of up to 16 KiB under hash tags, created, read while recent and deleted; riders' profiles, a fifth absent; 2,000 surge zones at Zipf 1.2 that shift abruptly | 4 nodes grow to 11 in steps of two or three; one is killed and replaced; they leave in steps |
| Stadium | Zipf 1.1, shifting every 7 s; a venue's 300 keys under one tag take 8% for 10 s; the rate rises in two steps; two client hosts | 6 nodes double just after the first step; one host reconnects; the busiest node freezes for 0.4 s; 6 leave |
| Deploy | Values of 32 B to 100 KB, 18% writes, 2% deletes; bursts of 16 reads; an export that sweeps all keys and never times out | Eight of 10 nodes are replaced, two at a time, at the peak; then one of five memory nodes restarts |

Each ran once, pooled, on the disk. No request failed and no answer was wrong. None held the limits, and the multiplexed forms were not timed.

| | Peak | Late seconds | Worst `GET` p99 |
|---|---|---|---|
| City | 300,000 | 1 of 32 | 2.2 ms, as three nodes joined |
| Stadium | 300,000 | 10 of 26 | 401 ms around the freeze, beginning the second before it. The doubling moved 1.27 times half the slots, while the hot set shifted. |
| Deploy | 250,000 | 16 of 26 | 45 ms once, and 2 to 5 ms in most seconds of the replacement, when leavers linger beside joiners |

We did not trace these.

## What is left

- On 96 nodes at 2.2 million requests a second, the planner made about 110 moves a second through a peak with no event. That was with the rules above, but before
  a turn that leaves work over counted. We have not found why.
- Overloaded by multiplexed clients, 12 nodes still made 29 moves in the first 7 s, and 33 as the load fell.
