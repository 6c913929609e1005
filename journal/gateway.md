# The gateway

## The problem

With their defaults, five of six libraries wait without limit on a frozen node, and most resend writes that may have applied. Guessing at libraries from the node had reached its end.
A process beside the application sees its client's hang-up at once, and can resend with [receipts](receipts.md). It is [the same front](front-and-owner.md), with a backend that has no owner.
Options without figures were weighed on paper.

## How it logs in

| Option | |
|---|---|
| The nodes' challenge, keyed by a client's password, as in the first trial | The password never travels. But a file of users holds hashes, and a hash that serves as the key is as good as the password |
| **`AUTH`, as any client** | Built. The connection has a login before it becomes a channel, so delays, limits and rotation are the clients' |

Reading the owner's end for what a password could now do found five holes: news of a node's death, keys in another partition, transactions with no count of steps,
answers without a reply that no backlog counted, and an order that took its room and never came. A frozen gateway would have done the last by accident. See S24.

## Abandoned writes, with no clock

| Option | |
|---|---|
| Refuse every write of a connection that has hung up | Exact, but `nc -N` could never write |
| Ask the kernel before each burst of writes | The same, and a system call |
| **Refuse only if another connection has written the slot since this one was known to be open** | Built (S23). The runtime's turns give the order, and the kernel is asked only on such a conflict |

The first version took a hang-up to be no older than the turn before its event. But over TCP it waits behind unread bytes, so it is now dated from when the socket was last empty.
We found that while chasing three failures of B3's script, whose real cause was that our variant never closed its socket. Only a test of the host shows the difference; the one with a real gateway passes either way.

## A read that is ahead of a repeated write

[The earlier plan](repeating-forwarded-writes.md#a-read-that-is-ahead-of-the-write) was to hold the write. By arithmetic that fails on a hot key: each write waits for reads that wait for the last write's sync, so a connection gets some 500 a second.
Receipts for reads would store nine replies for each write, and need the hold too. Instead the write carries the reads (S25). Nothing waits, and equal reads count once. They run twice, and their replies are written once.
At first a receipt with no room for them lost the write's own reply too. It is now abridged.

The first version gave a wrong answer, which an outside check found twice in 45 s of kills. In `GET z; MGET z x; INCR x` the write carried only the `MGET`. The `GET` ran again on the heir, and saw a later `z` than the read behind it.
A write now also carries whatever shares a key with a read that it carries.

### Reads that a write cannot carry

Scripts, transactions, replies of over 32 KiB, and reads ahead of a write that failed still got `UNKNOWN`. So did every such read on the any-key port.

| Option | |
|---|---|
| Carry them too | A script would run twice and spend the write's budget, and a reply of megabytes would be saved in the pool |
| The owner holds the write until the front has the replies | A frozen gateway would hold the key for everyone |
| Stop taking the connection's requests | One slow read would stop all its keys, and it does nothing for a pipeline that has already left |
| **The write waits in its channel, with whatever must not pass it in its slot** | Built |

Only the owner learns that a reply is long. It then runs nothing, and says so in a reply that has a receipt, so that no other sending of that write can run either. A plain return would not have told the front that about a repeat.
The slot's next 256 writes behind reads then wait without trying, or a long pipeline would come back once for each pair. A command's error now has the reads' replies behind it too.
The any-key port does all this as a gateway does. The cluster port does not, since it forwards mostly a hot key's writes.

In one run each of 25 s of faults, the load `gateways` got 90 such errors before, and none after. It had 643,000 answers against 820,000, on a busy machine. Over a fifth of its requests are such reads, so the waits may be what that cost.

## Refusals

A node never serves a slot on a connection that has refused it, and so must close that. An error that no library retries would keep order with no close, but every tool knows `TRYAGAIN` as the hint.
So a gateway's refusal covers what had arrived when it was sent. A command that is resent has no order with one sent later.

## Routes

A node pushes differences: under 400 bytes when one of 96 is replaced. The first trial asked ten times a second whether its node lived. Now it asks once, or at once while requests wait.
A freeze then cost 0.71 s, and 0.5 s of a lane's wait is for the old owner's answers. A gateway can resend anything, so it now waits 150 ms for those.

## Measured

`scripts/measure-gateway.sh`, three runs, eight nodes, values of 1,000 bytes. twemproxy 0.5.0 had Redis servers that save nothing. **The 32-core virtual machine's host withheld 31 to 645 core-seconds in each run**, so only the order of the two means much.
Neither Debian 12 nor conda-forge has Envoy, and PyPI's copy is not its makers', so it was not timed.

| Thousands a second | Gateway | twemproxy |
|---|---|---|
| `GET`, multiplexed | 285, 195, 319 | 112, 186, 131 |
| `GET`, pooled | 40, 59, 57 | 27, 36, 33 |
| `SET`, multiplexed | 68, 114, 120 | 199, 199, 114 |
| `SET`, pooled | 17, 22, 40 | 37, 44, 34 |
| Median of a lone `GET`, ms | 0.12, 0.14, 0.14 | 0.27, 0.29, 0.28 |
| The same, direct | 0.20, 0.14, 0.13 | 0.14, 0.14, 0.14 |

So the aim of 400,000 is not shown, and durable `SET`s are behind. On a busy machine with two nodes it carried 360,000 `GET`s at 1.85 µs each, of which 0.8 were the kernel's.

The same build on a quiet host, in one run, was ahead in all four: 570 thousand against 210, 64 against 48, 240 against 217, and 48 against 44. A lone `GET` took 0.095 ms, as it did directly. [Forwarding was then tuned](forwarding.md).

On that starved machine an evening at a million a second through six gateways collapsed three times of three, with no refusal, and 0, 80 and 105 writes of unknown outcome. No direct run was made beside it.
One run of pauses, kills and restarts there had about 3,100 errors, `UNKNOWN` among them. On four cores the same events, at 5,000 and 30,000 a second, were linearizable, and the second had errors only while the gateway itself was restarted.

| One run each, on four busy cores | |
|---|---|
| `check_gateway.py`: six libraries, plain and cluster, through 204 events | No error in 81,396 rounds. The longest wait was 0.49 s, at a freeze |
| The evening at 30,000 a second, through one gateway | No refusal, error or unknown outcome. It missed the limits of latency |
| An idle gateway beside 96 nodes | 0.10% of a core, 15 MiB |
| An idle node: alone, with 2,000 emulated channels, and with 200 followers too | 0.85%, 1.3% and 2.3%; 25, 41 and 43 MiB |
| Six freezes in an idle fleet of three, without and with those channels | 0.24 to 0.77 s, and 0.32 to 0.73 s |
| The scripts of B3, B22, B23, B56, B57, B75, B76 and B161, with `--gateway` | None showed its bug. In B3's the gateway takes the proxy's place, and B75's is the form with a slow link |

After the tuning, the 204 events again gave no error, in 96,073 rounds, and a longest wait of 0.49 s. All 15 forms of those scripts showed nothing. Idle beside 96 nodes, it took 0.10% of a core and 16 MiB.
An idle node took 0.88% alone, and 1.44% with 2,000 emulated channels. Six freezes cost 0.31 to 1.18 s without those, and 0.22 to 0.72 s with them, on a machine that was three times overloaded.

## The collapse

It was three things.

- **Too few requests in flight.** The generator opens 14 connections to each node, but 14 in all to its gateways. With 896 requests under way, a million a second needs 0.9 ms for each, syncs included.
- **A restart of the gateways themselves,** which is one of that run's events. When it was repeated, all its errors came within that restart, and it was linearizable.
- **Holds that counted slowness.** The 3 s, and a repeat's 2.5 s, included time in a live owner's queue, the wait for a lane to drain, and the gateway's own pauses. So a request could be refused without one try at an heir that was ready.
  Each try also sent all that was held. Now only an outage counts (S44), and 16 scouts go first.

Overload alone gave no refusal on four cores. So we stopped every process at random, for 0.3 s on average and 55% of the time, during a short evening through two gateways:

| | Thousands a second | `TRYAGAIN` | `UNKNOWN` | Time-outs at 5 s |
|---|---|---|---|---|
| Before | 11.7, 2.4, 2.7 | 6,291, 15,120, 12,286 | 89, 339, 212 | 576, 4,352, 768 |
| After | 13.4, 9.5, 3.1 | 0, 0, 0 | 0, 0, 0 | 4,288, 21,504, 10,240 |
| Direct clients, one run | 41 | 959 | 0 | 64, and 4,480 requests on closed connections |

**So refusals became waits,** and in such a fleet more of those pass a client's time-out, after which most libraries resend. A direct client does better because each of its connections waits for only one node. With pauses of 0.1 s a third of the time, even the old build gave no error.

What we got wrong:

- We blamed S22, since a doubted write holds its key for a round trip to a starved gateway. Switching it off changed nothing: 17.9 thousand against 17.5.
- The first version counted only 1.2 s of a try that an owner gave up. An outside check found that a write then waited 8.8 s with the pool down. Such a try now counts in full, and is followed by no scouts.

## Direct clients in a rolling restart of two nodes

Every slot must come back to the node that redirected it, so its connections are closed. Nothing that a client sends shows that it has seen a redirect, so serving the slot again would rest order on a timer.
We left it, and the known issues say so. A gateway has no such case.
