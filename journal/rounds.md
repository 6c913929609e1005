# Rounds of frames, and what a pooled request costs

## The problem

Large fleets are pooled clients. Twelve nodes saturated at 510,000 to 570,000 of their requests a second, where a minimal store with the same traffic reaches 815,000 to 860,000.
[Held frames](holding-frames.md) lapsed for seconds. They were also off on a worker over 70% busy, so at [full size](where-the-time-goes.md) a node sent 0.34 frames a request, over round trips of 14 ms.

## Where a pooled request's time goes

Twelve compute and four memory nodes on 16 cores of a quiet virtual machine, the pool in RAM, and 224 connections to each node in a closed loop. One profile of 2 s for each, with rounds.
The minimal store's nodes are pinned, and it had 3,584 requests in flight against 2,000.

| Nanoseconds of a compute node, for each request | Tenure, at 525,000 a second | The minimal store, at 815,000 |
|---|---|---|
| Releasing a socket's wait queue, where waking the client is counted | 4,150 | 1,115 |
| The rest of the kernel | 13,150 | 12,380 |
| Its own code | 5,750 | 1,390 |
| In all | 23,050 | 14,880 |

**There is no system call left to save.** Both make one receive and one send a request, and frames add 0.04 to 0.16. Apart from that first row, the kernel's share is within 6% of the roofline.

- **Waking the client** is three eighths of the gap. Over loopback the sender pays for that. The generator sleeps when it has nothing to read, and the faster store keeps it awake. An open load's generator polls, and between machines the client's own pays.
- **Our own code** is over half of the gap, and flat. The largest function, which begins loads, takes 176 ns. To reach 650,000 this way, three quarters of it would have to go.
- **With 10,000 connections** one node took 25 µs against 17 with 224, in the same minute on a busy machine. The kernel had 63%. At most a tenth was first touches of a connection's state, so 14 µs cannot become 10 on that side.

An evening at 550,000 on a disk had six late windows. The nodes' rates were even, at 36,000 to 49,000 reads a second, so **balance is not the limit**. Each node is near its 50,000 requests a second,
and the late ones were those with slower cores, the heirs of the frozen node, and one spell in which a memory node shared its core. At 600,000, eleven nodes would need 55,000 each.

## When frames leave

Clients that await each reply lose throughput to any delay, and others lose none. No rule that sees only one worker can tell them apart, which is why there were trials. So a steady rule must cost both kinds little.

The same twelve nodes, with variants in turn on one cluster, and two steps of 1.5 s each. [The patch](../experiments/frames-by-switch.patch) has the switches.

| | Saturated: thousands a second | Frames a request | At 500,000: `GET` p50, ms | Frames a request |
|---|---|---|---|---|
| Held by trials | 535 | 0.14 | 0.56 | 0.21 |
| Never held: each link waits for its own last frame | 566 | 0.18 | 0.54 | 0.31 |
| **One round for all links** | 548 | 0.16 | 0.52 | 0.28 |
| That, kept apart by eight times the cost of sending | 515 | 0.15 | 0.55 | 0.23 |
| That, always held | 533 | 0.09 | 0.51 | 0.16 |
| That, and nobody polls | 484 | 0.09 | 0.91 | 0.18 |

**Holding buys no capacity:** as a worker fills, its turns lengthen and its frames fill by themselves. The first three rates are within the noise. The p99s at 500,000 ranged from 2 to 319 ms, and followed which threads shared a core.

So the choice was made in the simulator, where work takes no time and round trips can be long. One worker has an open load of 20,000 reads a second that need only confirmations, on 32 partitions.
Each cell is frames a request, and then the mean wait over a lone client's.

| Members, and round trip | Held by trials | A round for each link | **One round, with the pace** |
|---|---|---|---|
| 3, 40 µs | 2.0; 1.0 | 2.0; 1.0 | 2.0; 1.0 |
| 3, 200 µs | 0.22; 2.5 | 0.87; 1.4 | 0.61; 1.5 |
| 3, 1 ms | 0.21; 1.4 | 0.27; 1.2 | 0.20; 1.3 |
| 3, 14 ms | 0.20; 1.0 | 0.27; 1.0 | **0.03**; 1.1 |
| 24, 40 µs | 0.83; 15 | 2.0; 1.0 | 2.0; 1.0 |
| 24, 200 µs | 0.82; 3.9 | 2.0; 1.1 | 1.7; 1.5 |
| 24, 1 ms | 0.80; 1.6 | 1.5; 1.2 | 1.2; 1.3 |
| 24, 14 ms | 0.80; 1.0 | 1.5; 1.0 | **0.33**; 1.1 |

The rule (S250) gives up idle CPU on a quick network, and saves most where packets were the limit. It deletes the trials, the tick and their wall clock. It has not run on separate machines.

**What it costs.** At 21,000 requests a second on a busy machine, one node sent 0.95 to 1.0 frames a request, against 0.48 to 0.64, and its memory nodes used 83 µs against 36 to 44, mostly by polling. The median fell from 0.5 to 0.2 ms.
Eight simulated clients that await replies over 200 µs wait 17% longer than with a round for each link, and send 18% fewer frames. Over 40 µs or 1 ms they wait as long as under the trials.

A round must wait for an answer to its **own** frames. If any answer released it, rounds that had once left 0.5 ms apart would keep that gap, however slow the pool.

### Not built: one confirmation for a whole worker

A worker whose partitions have seats on many members needs a frame to two thirds of them. It could instead hold three **anchor** leases, which every root names, and of which every heir revokes two. A round would then confirm with two frames.
But each takeover would need two more members that are up, each restart of an anchor would rewrite all of the worker's roots, and the rules for twin disks would have to cover anchors. That is a new level of the pool.
Runs of partitions already keep most workers to a few members.

## Gateways

**Their late windows come with the faults.** A direct client has connections for each node, and a frozen node stops only those. A gateway's connections serve all nodes, so within milliseconds each has a request for the frozen one.
In an evening of 6,000 a second through one gateway, the other slots' p99 was 242 ms in the second of the freeze, 15 in that of the kill, and 3 to 10 in the rest, on a busy machine.
A window allows 50 ms of such waits. Replies are in order, and a refusal would be a failure, so only a quicker takeover can help.

**The door gave up when it was needed** (S251). In a burst through a gateway, with the pool's links full, its reviews showed two things.

- One link held most of the queue, so 5 to 20% of requests outlasted five spans. The door took that for a stall, and rested for seconds. Meanwhile three answers in four were wasted, against one in ten while it was narrow.
- With a tenth wasted, the span went on widening to over 50 ms.

The earlier guess was that reads were sent twice, and [B660](bugs/B660-queued-member-lags.md) may indeed add to it. In the door's own model, a slow seventh left 12% of the capacity served in time, and now leaves over 85%.

Real processes on four busy cores: three compute nodes, three memory nodes with links of 60 Mbit/s, and clients that time out after 250 ms. The load was 60% of capacity, then 150% for 3 s. The two changes were timed only together.

| | Of capacity, in the burst | Answered 6 to 11 s later |
|---|---|---|
| Through a gateway, before | 69, 44 and 36% | 56, 57 and 53% |
| **After** | 33, 39 and 65% | **100% each time** |
| Direct, before | 53 and 54% | 100% |
| After, one run | 48% | 100% |

The burst itself is served no better, and that is short of the 70% that was the aim. A gateway's median, of 1.7 to 1.9 times a direct client's, was not measured again.
