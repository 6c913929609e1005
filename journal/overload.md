# Overload without refusals

Deferral (M9) has since been replaced by [the door](door.md).

## The problem

At twice a node's capacity everybody queued: p50 was 1.3 s, and nothing was answered within 100 ms. A lone `GET` waited 145 ms, which was one round of 1,000 pipelines.

## Why nothing is refused

**A node cannot tell that overload from a closed loop.** The generator kept 64 requests in flight on each of 1,000 connections, and the rest in its own queue. A closed loop of 64,000 gave the node the same rate
(365,000 against 379,000 a second) and a lone request the same wait (143 against 145 ms). Whatever refuses the one refuses the other.

**Retries would use up the gain.** Suppose that refusals were free, and a client tried twelve times in a second, four of them in the first 100 ms. To serve half of all requests, 94% of tries must be refused.
Then 41% of the capacity is answered within 100 ms, and the node reads 18 times as many requests as it serves. [Order](storms.md#refusing-early-was-not-built) is a third reason.

So the node chooses whom to read, and TCP holds the others back. That helps only where each connection has a queue of its own. For the generator above it changes nothing, but for the lone request.

## What was built

M8 puts a light connection into the round at the fraction of it that its last visit cost. That needs no heap, and short rounds are left alone. The lone `GET` went from 143 or 147 ms to 10 or 16.

M9 defers connections that stay behind, a few at a time, until the rest are prompt. What those leave goes first to one deferred connection, until it has caught up.

These are thousands a second answered within 100 ms, in the last second of ten, at twice the closed-loop rate. That rate was 200,000 to 450,000, as the machine's other work allowed. Each is one run of `experiments/overload.rs`.

| Version | 14 connections | 30 | 100 | 1,000 | Harm |
|---|---|---|---|---|---|
| Before | 0 | | 0 | 0 | |
| "Behind" is a socket that never runs dry | 0 | | 236 | 189 | 14 closed windows of 512: p99 36 to 215 ms |
| The socket is asked how much it holds | 0 | | 179 | 213 | Those: 45 ms |
| A deep backlog counts sooner; the pace goes by each one's share | | 200 | 212 | 235 | [B191](bugs/B191-deferral-starves-pipelines.md) |
| The same through a gateway | | 272 | 162 | 122 | |
| **Only after 5 s of backlog;** last second of twenty | | 232 | 113 | 92 | See below |
| The same through a gateway | | 121 | 127 | | |

The aim of 80% is missed. The last two rows are 27% to 67% of their closed-loop rates, and were still rising. A model with no pool reaches 71% to 86%.

## Wrong guesses

- **That all who are late should be deferred.** They become late together, so all were, and none caught up: 2% to 47% in the model.
- **That the prompt ones should be visited at once.** Each visit then takes one request, and system calls eat the spare capacity. They now wait up to 20 ms while many are deferred.
- **That the round's length counts the backlogged.** On a gateway they wait for answers, outside the round. The pace was far too slow, and 100 connections got nothing prompt.
- **That socket buffers show the backlog.** They held half a megabyte each, and the rest was in the client.

## Limits

- With 14 connections each asked for a sixth of the node. That is about all that one connection's window of 192 reads allows, so none ever caught up.
- A client that keeps thousands of requests in flight for ever is taken for an overload. In the model, 14 windows of 5,000 waited 7 to 13 times as long as before while they were being deferred, and under 3 times afterwards.
- Pooled clients gain nothing from M9.

## A backlog that grows

Waiting 5 s cannot give prompt answers by the tenth: the backlog that has gathered takes about 16 s more to clear. But a pipeline comes all at once, where a sender that does not wait makes each lap longer than the last.
So four steps of growth now show overload too. These are the model's prompt shares in seconds 10 to 15, with clients that drop nothing:

| Rule | 100 clients, twice the capacity | 100, four times | 1,000, twice |
|---|---|---|---|
| Five steps | 0.86 | 0.19 | 0.03 |
| Five, and a growing lap is not waited out | 0.87 | 0.52 | 0.70 |
| **Four, likewise** | 0.88 | 0.75 | 0.79 |
| No evidence asked, which was B191 | 0.86 | 0.82 | 0.79 |

One real thread that answered about 330,000 a second was offered 1,200,000. With 100 connections 215,000 were prompt after 14 s, from the fourth on; with 1,000, 196,000, from the eighth; with 30, **none**.
Twice the capacity, gateways and B191's real load were not run again.
