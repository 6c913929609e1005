# Holding frames for a common tick

[Rounds](rounds.md) have replaced the tick and its trials.

## The problem

At moderate rates a request had a turn to itself, and so two or three frames of its own. The servers handled 6.9 packets a request, against Valkey's 2.0, and 16 nodes used
15 cores at 100,000 requests a second. [A tick switched by the rate of verbs](frames-and-turns.md#a-common-tick-switched-by-the-rate-of-verbs) halved the frames, and cost clients that await
their replies a third or more.

**The roofline.** A pooled request is 2 packets. A segment to or from the pool counts twice, since servers handle both ends. A worker with `r` requests a second that sends a frame
every `g` seconds adds `4/(rg)`. Each write adds two answers that come after their sync, or 0.4 at one write in ten. So at 25,000 a second, 3.2 needs 200 µs for each frame, and nothing gets under 2.4.

## Which members to ask

| Option | Verdict |
|---|---|
| One order for each worker, by how many of its seats a member has | All of a worker's reads go to one member, and some members may get none. Not built |
| **Prefer a member for which a frame is waiting** | Needs no state, follows moves and failures, and leaves ties spread as before. Chosen |

It gains only where several requests leave together. Eight reads over three members take two frames.

## When to hold

| Option | Verdict |
|---|---|
| By the rate | Cannot tell many slow clients from a few fast ones |
| Unless every active connection is waiting | Not built. 48 clients of 12 nodes keep 48 connections active on each, of which about 4 wait. Tasks that share a connection, or a gateway, hide their number too |
| Each worker tries both ways by itself | Not built. One worker in twelve changes a client's pace by a twelfth, so each would find that holding is free |
| **All try both ways together, by the wall clock** | Measures the harm itself, and needs nothing from the front. Chosen |

Trials that grow rarer with confidence were dropped on paper: a worker that doubts by chance then tries alone, and is misled for good.

In the simulator, one worker with 35,000 reads a second sent 1.94 frames a request to three members without holding. With gaps of 200 µs it sent 0.20, and 0.14 over a round trip of 1 ms. With all
of 24 members it sent 0.65 and 0.63. Eight clients that await replies lost 2.7% to the trials, and one lost nothing.

## Gaps, and sleeping

12 compute and 4 memory nodes on 16 cores of a quiet virtual machine, 500,000 keys of 1 KB on a disk, one write in ten. Each row is one run of 2 s, in one sitting.
[`tick-variants.patch`](../experiments/tick-variants.patch) has the switches. Gaps are in µs for each frame, without a write and with one. Latencies are `GET` p50 in ms.

| | Gaps | Packets, pooled at 300,000 | Cores at 100,000 | Latency at 100,000 | At 400,000 | At a million |
|---|---|---|---|---|---|---|
| No holding | | 4.6; 5.0 | 15.1; 15.0 | 0.23; 0.19 | 0.54; 0.41 | 3.3; 1.8 |
| All poll | 200, 80 | 3.5 | 15.0 | 0.34 | 0.47 | 1.6 |
| Workers sleep | 200, 80 | 3.4 | 10.7 | 0.49 | 0.70 | 1.7 |
| All sleep | 200, 80 | 3.2; 3.2 | 10.0; 9.9 | 0.57; 0.54 | 1.2; 1.1 | 4.0; 3.3 |
| All sleep | 120, 60 | 3.4 | 10.4 | 0.47 | 1.1 | 3.3 |
| All sleep | 200, 200 | 3.0 | 10.2 | 0.53 | 1.2 | 3.3 |
| That, and a client's request wakes no worker | 200, 200 | 3.1 | 9.3 | 0.57 | 1.2 | 3.3 |
| All sleep, and a full frame has 16 requests | 300, 300 | 2.9 | 9.6 | 0.61 | 1.3 | 3.6 |

**We expected sleeping to be free once frames were held.** From 400,000 a second it doubled the latency, and saved two or three cores. So a thread sleeps only while it works less than half of the time.
A memory node cannot tell held frames from a lone client's by their gaps, so each verb says which it is.

## As chosen

Gaps of 250 and 125 µs, on the same fleet, with one build and each change switched off in turn. Of twelve runs, the first four are left out: the host withheld a fifth or more of the CPU time.
Two of those collapsed at 400,000 a second, one with holding and one without. The first figure in the third column is of a run that still lost a little. One run with later hedging differed in nothing.

| | Holding and [overlap](overlapping-appends.md) | Holding alone | Overlap alone | Neither |
|---|---|---|---|---|
| Packets, pooled at 300,000 | 3.3; 3.4 | 3.3; 3.3 | 4.6; 5.3 | 5.4 |
| Frames a request there | 0.21; 0.23 | 0.22; 0.22 | 0.59; 0.76 | 0.77 |
| Bare ACKs a request there | 0.12; 0.13 | 0.12; 0.12 | 0.08; 0.09 | 0.08 |
| Cores at 100,000 | 9.9; 9.4 | 9.5; 9.3 | 14.2; 15.0 | 15.1 |
| `GET` p50 there, ms | 0.56; 0.54 | 0.54; 0.53 | 0.33; 0.15 | 0.14 |
| `GET` p99 at 400,000 | 2.6; 2.6 | 2.8; 3.3 | 10; 1.8 | 2.2 |
| `SET` p50 there | 1.2; 1.2 | 1.3; 1.3 | 2.2; 1.0 | 1.2 |
| `SET` p99 there | 3.7; 3.8 | 3.9; 4.6 | 12; 2.8 | 3.3 |
| 48 clients that await replies, thousand a second | 115; 136 | 126; 134 | 114; 154 | 146 |
| Saturated, pooled | 523; 555 | 493; 517 | 428; 569 | 567 |
| Only `SET`s, of uniform keys | 175; 201 | 191; 213 | 98; 231 | 231 |

**On one machine, holding buys packets and idle cores with latency, and no throughput.** Against the quietest runs it may cost a tenth, and a fifth or more in the noisier one, which so few runs cannot settle. Whether it pays where packets
are the limit has not been measured on separate machines. Nor has the evening been run with and without it.

- **3.2 packets is just missed.** Longer gaps reach it, as the earlier table shows, and add to every write's latency. That aim and a `SET` in 0.9 ms pull against each other at the same rate.
- **Seven cores is missed.** Memory nodes still use 3.3, and each worker half a core. Longer gaps, or not waking for clients, saved under one more. We suspect the cost of waking a virtual CPU, and did not profile it.

## A vote for each trial was too blunt

With holding switched on and off in turn on one cluster, two steps each, closed loops still lost to it. In thousands a second:

| Pooled clients that await replies | Judged by votes | Never held |
|---|---|---|
| 48 | 106, 118 | 129, 135 |
| 400 | 374, 391 | 420, 398 |
| 3,584, which saturate | 549, 532 | 569, 599 |

A window has 90 to 400 requests, so a vote had to allow a loss of 10 to 17% as chance. The verdict is now a fading mean of the loss over about eight trials. The window without holding comes first, so that threads which have just slept do not slow it.
And a worker that is over 70% busy holds nothing. The share of the time that workers hold, in the unit tests' model, over the first 10 s:

| Requests a second at each worker, and what holding loses | Votes | The mean |
|---|---|---|
| 11,000, and 20% | 60% | 5% |
| 48,000, and 8% | 90% | 5% |
| 4,000 to 35,000, and nothing | 95 to 96% | 86 to 91% |

The trials themselves are 3% of the time. The price is the last row: an open load is now sometimes not held, by chance.

On the cluster, in a later sitting:

| Clients | Judged by the mean | Never held |
|---|---|---|
| 48 | 119, 125 | 127, 123 |
| 400 | 413, 408 | 430, 404 |
| 3,584 | 501, 600 | 551, 476 |

Open loads gained nothing. At 100,000 a second, `GET` p50 was 0.6 ms on 10.2 cores.
