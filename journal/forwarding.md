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

## What is left

- Copying replies out of the channel's buffer, so that it stays in the processor's cache, gained nothing that we could see in two noisy runs. They are sent from where they arrive.
- With deep pipelines on skewed keys, nodes send the pool a quarter more bytes than for direct clients: 252 a request against 197. For `SET`s alone it is 5%. We take the rest to be the reads that writes carry (S25), whose replies go into receipts.
- A write is still parsed at both ends, and boxed at both.
