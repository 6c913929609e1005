# What forwarding costs

## The problem

A forwarded request cost its owner more than a client's own: a fifth more in a multiplexed mix, and over two fifths more for a `SET`. With pooled clients a gateway sent each owner a packet in nearly every turn.

**The roofline,** for values of 1 KB. A gateway must receive each value and send it again. In a profile the kernel's two copies and its zeroing of pages took 0.25 µs a request, so about four million a second is out of reach of any proxy on sockets.
A pooled request also needs one read and one write of its own. A load generator, which does only that, paid 4.7 µs on one virtual machine; on another, twemproxy and the gateway both paid 15 to 21, mostly to wake sleeping cores, we think.
An owner can do no better than it does for a multiplexed client.

## Each change

One gateway, two compute and three memory nodes and the generator on four cores of a busy machine; 200,000 keys in RAM. Each cell is thousands a second, then µs of CPU for the gateway and for the owners. Polling is included, so the gateway's figure for `SET`s says little.

| | Nine reads in ten, multiplexed | Only `SET`s |
|---|---|---|
| Before, one run | 556; 1.55, 2.43 | 161; 2.97, 7.62 |
| Reads stay brief on the channel and at the owner (S28), two runs | 662 and 839; 1.27 and 1.14, 2.00 and 1.66 | 163 and 174; about 3.5, 7.1 |
| The same, in a later sitting | 821, 544, 808; 1.08 to 1.47, 1.65 to 2.41 | 172, 141, 186; about 3.1, 6.3 to 8.5 |
| **And 512 KiB of a channel are read in a turn, not 64**, alternating with that | 819, 827, 811; 0.98, 1.54 | 239, 255, 256; about 1.5, 4.5 to 4.9 |
| No gateway | 967; none, 1.48 | 262; none, 4.41 |

So an owner now pays within about 5% of its roofline. The gateway is at four times its copies, and over half of its time is the kernel's.

**We expected receipts to be what made forwarded writes dear.** They were under 5% of the owner's profile. The cause was short turns: 60 writes a turn, spread over all partitions, made batches of one or two.

## Pacing

| Option | Verdict |
|---|---|
| A fixed wait | It must stay under 0.15 ms, in which a channel of a large fleet sees less than one request. On paper |
| Wait until a quarter as many are unsent as are in flight | A few slow writes would hold up every read. On paper |
| **Keep batches apart by a quarter of the time that quick requests take** | It costs nothing at an idle owner, and grows with the load. Chosen |
| The owner's answers wait 100 µs for the rest of their batch, too | It gained for few clients, and lost for many. [Dropped](../experiments/lingering-answers.patch) |

Six gateways, with 12 compute and 4 memory nodes on 16 cores, in thousands a second:

| | Multiplexed | 3,600 pooled clients | 240 pooled clients |
|---|---|---|---|
| Not paced, two runs on a host that withheld 2 to 8 cores | 1,516, 1,554 | 231, 242 | 110, 95 |
| Paced, alternating with those | 1,905, 1,905 | 361, 337 | 176, 170 |
| Paced, one run on a faster host | 3,163 | 527 | 291 |
| And answers wait, one run there | 2,776 | 460 | 314 |

Pacing has a cost. With all 16 nodes on two cores, where sending is cheap, 240 clients fell from 87 to 58 thousand, and the median at 40,000 a second rose from 0.9 to 1.7 ms, in one noisy run.
On the faster host the median at 150,000 pooled requests a second was 0.58 ms.

One gateway before those 16 nodes carried 319,000 multiplexed requests a second before all this, and 409,000 and 465,000 after, on three different hosts.

| `scripts/measure-gateway.sh` afterwards, one run, in thousands a second | Gateway | twemproxy |
|---|---|---|
| `GET`, multiplexed and pooled | 998, 64 | 222, 47 |
| `SET`, multiplexed and pooled | 299, 53 | 218, 48 |
| Median of a lone `GET`, which took 0.087 ms directly | 0.095 ms | 0.215 ms |

One evening at 700,000 a second through six gateways, with 168 connections, was linearizable, with no refusal and no write of unknown outcome. All ten of its windows were late: a second's `GET` p99 was mostly 4 to 20 ms.

## The roofline for pooled clients

[A responder](../experiments/bare_responder.rs) that parses and forwards nothing, and one gateway (65813d0e) before eight nodes. 224 clients read 1,000 bytes, in one run on a quiet virtual machine of 32 cores.
The rates are worked out from the mean latency, since `redis-benchmark` times short runs coarsely when it has threads.

| Thousands a second | One client thread | Four |
|---|---|---|
| The responder, on TCP | 166 | 113 |
| The gateway, on TCP | 93 | 73 |
| The gateway, on a Unix socket | 190 | 125 |

So the gateway is at 56 to 65% of its roofline. Sending took 74 to 80% of its profile, and its own code 7 to 11%. We had expected to find something to tune there, and changed nothing. A Unix socket, or more gateways, is the remedy.

## Why an evening through gateways is late

A steady 700,000 a second on 12 nodes, one run each, on the same build and machine:

| | `GET` p50, p99 and p99.9, ms | Over 4 ms by the front's own clock |
|---|---|---|
| Direct | 0.56, 2.8, 6 | 0.08% |
| Six gateways, 168 connections | 1.73, 11.0, 19 | 0.63% |
| 1,008 connections | 2.17, 9.5, 17 | 0.43% |
| 168, and no writes | 1.18, 2.8, 6 | none |

We expected more connections to cure it. But the generator fills one to a depth of 64 before it uses the next. Replies are in order, so a read waits for writes to any of 12 owners, where a direct one waits only for its own owner's.
That is our reading, and is not proved. Four parts of the gateway may add to it: pacing, carried reads, the barrier behind a shared read, and the wait for a hang-up when a spare connection is first used.
[A patch](../experiments/gateway-parts-off.patch) switches each off. It has not been timed.

## Each kind of request

`scripts/time-ways.py` on 194dfad3's debug build, in thousands a second. Everything shared four cores of a busy machine, for one run of 0.6 s, so only large ratios mean much. Direct clients have four fronts, and the others one.

| | Direct | Gateway | Any-key port |
|---|---|---|---|
| `GET` and `SET` of 1 KB | 3,337, 320 | 839, 202 | 884, 170 |
| Of 100 KB | 79, 7.2 | 21, 6.2 | 24, 6.3 |
| Of 1 MB | 8.9, 0.76 | 2.4, 0.62 | 2.4, 0.63 |
| A transaction, and a watched one | 285, 21 | 161, 12 | 160, 12 |
| A short script | 171 | 120 | 105 |
| **A script of 20 KB** | 164 | **30** | 58 |
| `ZINCRBY`, and `HGETALL` of 100 fields | 318, 192 | 154, 120 | 158, 90 |
| A push, and a `BLPOP` that need not wait | 13 | 8.7 | 6.8 |
| `SPUBLISH` | 794 | 239 | 213 |
| `SCAN` of 100 keys | 8.5 | 8.7 | 6.5 |

A script's whole text crosses the channel with each call, and the owner hashes it again. [A patch](../experiments/scripts-by-name.patch) sends its name instead, and is unfinished.
A long value is copied twice at its owner, and again as the gateway's buffer grows, while a direct client is sent it from the cache. Lowering the channel's `LONG_BYTES` is the first thing to try.

## What is left

- Copying replies out of the channel's buffer, so that it stays in the processor's cache, gained nothing that we could see in two noisy runs. They are sent from where they arrive.
- With deep pipelines on skewed keys, nodes send the pool a quarter more bytes than for direct clients: 252 a request against 197. For `SET`s alone it is 5%. We take the rest to be the reads that writes carry (S25), whose replies go into receipts.
- A write is still parsed at both ends, and boxed at both.
