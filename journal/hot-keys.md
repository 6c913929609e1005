# Hot keys: relays that ask, or copies that are invalidated

## The problem

One key takes 200,000 requests a second, a tenth of them writes. One thread answered about 45,000 unpipelined requests a
second on our machine, nearly all of it in system calls, so the key's clients have to be spread over nodes. Those nodes
must then answer reads of a key that they do not own, linearizably.

## Options

| option | a read | a write | when a node dies |
|---|---|---|---|
| Relays: waiting reads share one question to the owner | One more round trip | Forwarded | A relay's death affects only its clients. |
| Leased copies | Local while the copy is valid | Waits for every holder to acknowledge | Writes wait out the dead holder's lease. |

We built the second on top of the first (`experiments/leased-copies.patch`), in its most favourable form: leases that
never expire, no failure handling, and a shared question whenever there is no valid copy.

```
tenure bench hot-key --keys 20k --pool-ratio 4 --overwrite 0 --compute 5 --memory 2 --rate 5k --hot-rate 200k \
    --hot-writes SHARE --events '' --duration 5s --sources 8 --threads 8 --server-cores 0
```

The measure is messages to the owner for each client request: `forwarded_requests` less `shared_reads`, over
`total_commands_processed`, from `INFO` two seconds apart. It leaves out invalidations and grants, which flatters the
copies. One run each. The 32-core machine was shared, at a load average near 40, so tail latencies were noise.

| writes | messages, relays | messages, copies | GET p50, relays | GET p50, copies |
|---|---|---|---|---|
| 0.01% | 0.093 | 0.066 | 0.99 ms | 0.61 ms |
| 1% | 0.137 | 0.146 | 0.72 ms | 0.42 ms |
| 10% | 0.258 | 0.253 | 0.38 ms | 0.41 ms |
| 50% | 0.639 | 0.639 | 0.41 ms | 0.44 ms |

At 10% writes a write arrives every 50 µs and a commit takes about a millisecond, so one is always pending and no copy is
ever granted. Copies help only a key that is almost never written, and cost a second lease protocol whose failures stall
writes. We kept relays.

## What relays give

These runs had one copy and an earlier generator. The aim was three times one node's rate
with four relays, and twice a durable Valkey shard's.

On the shared machine, four nodes gave 1.9 to 2.6 times one node pipelined and 2.1 to 3.3 unpipelined. But four nodes are
only three relays. With five on a quieter machine, the worst run over one node's best is 3.5 pipelined and 4.6 unpipelined.
Against Valkey with six I/O threads it is 6.1 pipelined, and 1.4 unpipelined, which misses the aim. Unpipelined, each relay
adds about 50,000 requests a second, nearly all of it system calls, so it takes more relays: eleven gave 2.9.

Our first runs on that machine were worse: 928,000 pipelined with four nodes, and 128,000 unpipelined with five. No node
was fully busy, commits were few, and the host was withholding CPU. At the same time, with 16 sources and caches of 1%,
one key, 50% writes and a tag all missed the limits, with `GET` p99 of 3.9, 86 and 222 ms. For the last two the worst
second by far was the first, after a warm-up of 2 s. Later runs have a longer warm-up and larger caches as well as the
change below, so we cannot credit the change alone.

## How many relays, how soon

Relays were first added in proportion to the slot's measured rate. Unpipelined, on 14 nodes, the log showed 5 relays, then
6, then 13: a saturated node reports what it answers, not what is asked. The backlog from that climb was never cleared, and
p99 stayed over 2 s. Now a slot that turns hot gets every relay at once, and loses the surplus later. A relay too many costs
some redirects, and one too few costs a queue.

A backlog still forms until the relays are named. Unpipelined, the owner answers about a quarter of the demand, so each
millisecond adds three. And a saturated owner reported a rate that was only barely hot, so the planner waited 350 ms more
to be sure. Now a busy worker looks at its slots every 25 ms and beats at once if one has flared, and "barely" is judged
against the fleet's mean alone. With 13 nodes, 200,000 hot requests a second and a steady 100,000, `GET` p99 in the first
three seconds went from 647, 173 and 2.6 ms to 297, 1.5 and 1.6 ms. About 100 ms of what remains is the wait before
redirecting, which keeps a client from being sent to a relay that does not yet know that it is one.

## What did not cure the unpipelined case

400,000 unpipelined requests a second on 17 cores missed the limits, though they were all served. One node of 13 threads
holds them now, after the work in `05-cpu-per-request.md` and paced cleaning; relays still do not. Before that:

| tried | `GET` p99 | verdict |
|---|---|---|
| 14 nodes, 30 sources | 46 ms | Nearly all of it is waiting to be sent. We think that the relay with the most addresses is saturated. |
| The same, with a relay holding each batch until its last questions are answered (`experiments/paced-questions.patch`) | 49 ms | Left out. It gave 2.5 against 3.2 ms over a steady 50,000, 9% more unpipelined capacity and 2% less pipelined, in one pair of runs each. That is within the spread. |
| One node of 14 threads, so that connections spread evenly | 4.1 ms | The best, and still twice the limit. The generator's own p99 before sending was 1.6 ms. |

Pipelined, we also tried counting a relayed request as a quarter of an ordinary one when balancing. Other keys' p99 was 0.72
and 2.02 ms, against 0.92, so we left the weights equal.

## A frozen owner holds up a relay's other keys

Replies are in order, so a request that a relay has sent to a frozen owner delays all that its client pipelined behind it,
until the owner is declared dead. `experiments/doubted-owner.patch` refuses such reads after 100 ms of silence. A write
cannot be refused, since it may have happened, and nor can a read that a write might overtake.

The worst second's p99 of the keys that are not excused, with 8 nodes and 16 sources. One run each:

| Client's connections | Waiting | Refusing reads |
|---|---|---|
| Reads and writes apart | `GET` 344 ms, `SET` 375 ms | `GET` 59 ms, `SET` 383 ms |
| Shared, as most clients have them | 371 ms | 295 ms |

It helps only connections that never write the hot key, and turns every pause of 100 ms into errors, which most clients
handle badly. We left it out. A separate address for relayed slots would give them connections of their own, and cure
this wholly; it was not built.

## Two things that the first plan left open

**Sharing breaks a pipeline's order.** The store orders a key's operations within a session, and a question for several
connections belongs to none of theirs. A `SET` behind a shared `GET` could overtake it on a cache miss. One session for the
whole relay would fix that, but every read would then wait for a commit. So a question is shared between connections only
if each has nothing else under way, and a pipelining connection shares only with itself.

**Redirects can loop.** Clients do not refetch the map unless redirected, so relays must redirect when the set grows. But
a client with two addresses could be sent back and forth. A relay therefore redirects only to one added after it.

## Sharing other reads

Any read-only command of one key is now shared with identical ones, unless it chooses at random. It travels as itself, with no version, since its reply can change with time alone.
A pipelined read joins only its connection's *last* request [for that slot](bugs/B188-shared-read-passes-script.md): joining an earlier one could show it an older state than the read between them had seen. The gain was not measured.

## Fourteen addresses, and twelve nodes

```
tenure bench hot-key --keys 500k --overwrite 0 --compute 12 --sources 14 --threads 14 --hot-from 2s --duration 10s --events '7s kill 1 hot-owner'
```

Servers had 16 cores. Each row is one run, and the letters are different hosts, whose disks differ. Figures are the range of the seconds' `GET` p99 in ms, without the first hot second and that of the kill.

| Clients | Build | Host | Before | All keys | Other keys |
|---|---|---|---|---|---|
| Multiplexed | As it was: 11 relays | A | 2.2 to 2.4 | 4.7 to 5.4 | 3.0 to 3.4 |
| | Relays only at 85% busy, which the onset reached | C | 2.4 to 2.8 | 4.9 to 8.4 | 3.1 to 5.6 |
| | And only after 0.7 s of that: none | D | 2.5 to 2.6 | 7.5 to 13 | 4.0 to 5.3 |
| Pooled, 16 connections a client and node | As it was | A | 1.9 to 2.0 | 850 to 1,470 | 730 to 1,070 |
| | With weights (S41) | B | 2.1 to 2.2 | 1,060 to 1,840 | 890 to 1,530 |
| Pooled, 64 connections | With weights | C | 2.2 to 4.5 | 470 to 1,980 | 230 to 1,750 |
| The same at 150,000 and 150,000 | With weights | D | 2.8 to 3.4 | 2.0 to 4.3 | 1.6 to 3.4 |

**Weights.** Hashing gives some relay three or four of 14 addresses. Naming each address's relay in the plan would be exact, but reports and plans would grow with the clients.
Halving a weight needs no new field. We never ran one load with and without it on one host, so its own gain is not measured. In the last run four halvings left every node under 63% busy.

**We blamed the uneven spread for the whole collapse, and were wrong.** On host B no node was over 65% busy. Each client sends 15,000 requests a second to one relay, which 16 connections carry only at 1 ms each, and a write takes over 2.
With 64 connections nine nodes were 79 to 97% busy. A relayed request costs about what any pooled one does, and the fleet's pooled capacity is about 470,000 with all twelve.

**Doing without relays lost.** One node alone served 200,000 multiplexed at 66% busy, with a p99 of 3.0 to 3.4 ms on host B. So we expected that isolating the key would be better for it, and free for the others.
It was neither (`experiments/later-relays.patch`). Other keys doubled their tail although they shared no connection or compute node with it, which points at the memory nodes. We did not find the cause.

**Bulk loads got relays.** Filling one collection made its slot hot, and clients were redirected twice for nothing. Pipelined writes no longer count.

Through six gateways, the one run was on a starved host, where the background alone failed. It says nothing.

## Memory nodes apart, and gateways

The same rates with no kill, one run each on one quiet host. Each second's `GET` p99 in ms:

| Clients | Before | Hot: all keys | Other keys |
|---|---|---|---|
| Multiplexed. No relay was named | 1.9, 1.9 | 5.4, 4.8, 4.9, 5.4 | 3.7, 2.5, 2.4, 2.5 |
| The same, memory nodes on four cores of their own | 2.0, 2.1 | 4.3, 3.8, 4.1, 5.0 | 2.6, 2.4, 2.6, 2.3 |
| Pooled, 64 connections, likewise. Eleven relays after 0.1 s | 1.1, 1.1 | 213, 37, 2.1, 2.2 | 175, 2.4, 1.8, 2.6 |
| Another generator, on one address | 2.0, 2.1 | 6.5, 4.5, 6.7, 6.3 | |
| On 14 addresses | | 5.5, 7.6, 6.5, 5.0 | |
| Through six gateways, 14 connections | 4.7, 4.6 | 13.6, 11.3, 9.7, 10.0 | |
| 168 connections | | 9.2, 9.7, 8.2, 11.8 | |
| Pooled, 1,344 connections, at 240,000 in all | | 86, 119, 238, 209 | |

Pooled clients now keep up at the full rate. The host, the build and the cores all differ from the run in which they did not, so we cannot say which did it.

## Relays on slow machines

At full size [the relays were the whole tail](bugs/B630-relays-fall-behind.md). That run's logs and counters showed five causes.

| Cause | What showed it |
|---|---|
| Relays followed single samples of 100 ms | A slot with a true 40,000 a second was logged at 2,000 to 144,000. It gained and lost its relays twelve times in 64 s. The run had 11 million redirects. |
| Halving needed only *some* relay to be crowded at each look | Soon every relay had been halved. Each halving moved clients, some to a node that had redirected them, which must then close the connection. One relay took 48 new connections a second. |
| The nodes with the fewest requests were chosen | Those were the starved ones, which had been relieved, and the other hot slot's owner. |
| Most relayed writes were doubted (S22) | 628 of about 730 a second on one relay. A busy connection's pipeline is always old, and a hot key has always just been written. Every later write waits for the slowest relay's word, and every read for its connection's write. |
| A connection has 192 reads in progress | A client sent 750 hot reads a second, so it fell behind for good once they took 256 ms. We estimate 300 ms from one relay's mean. Most relays had time to spare. |

We had guessed the third, and that the two extra hops filled the client's 512 places. We had not thought of the first, the second or the fourth.

`tenure-sim evening --weight 10 --load 10 --hot-rate 48000 --patience-ms 2000 --peak-seconds 6 --count 4` has 16 nodes, 60 clients, round trips of 16 ms on average, stalls of 100 ms, and two machines that are four times as slow.
It reproduces the failures. The figures are of the 6 s that begin 4 s after the key turns hot, for four seeds, in order of size. The hot key's own answers are not checked there.

| | p99, s | Longest, s | Failed, with the onset |
|---|---|---|---|
| Before | 2.1, 3.1, 3.3, 4.7 | 4.3 to 6.0 | 0, 0, 576, 4,354 |
| All four changes | 0.53, 0.54, 0.55, 0.57 | 1.1 to 2.7 | 0 |
| Without the demand's mean (M40) | 0.37, 0.56, 1.2, 1.4 | 0.6 to 3.1 | 0 |
| Slow relays are kept (M41) | 0.47, 0.54, 0.56, 2.1 | 0.7 to 3.1 | 0 |
| Shared reads count in the window (S270) | 0.83, 0.91, 1.2, 1.2 | 1.4 to 4.2 | 0 |
| One word's check of the clock at a time | 0.45, 1.2, 1.6, 3.0 | 1.1 to 4.2 | 0 |
| As landed: an earlier onset, and S280's word with no such check | 0.45, 0.48, 0.51, 1.5 | 1.1 to 2.5 | 0 |

Every row but the first also has as many relays as it can, and the new test for crowding, which were not tried alone. Only the window's gain shows in every seed: four seeds cannot rank the others.
Most seeds also moved many partitions, and in the one that we traced that was for want of capacity, on nodes that were 20% busy. A partition that comes back closes connections, and we think that the longest waits are those.

**Those moves came of the relays' loads,** which the balancer took from about three samples. In each burst after a stall, some relay seemed to have twice its share and shed all its partitions but one, and in the next stall it was given others.
The margin for noise knows only partitions' loads. Relays' loads are now means of 2 s too. These are eight seeds of that evening with a peak of 3 s, on one build with a switch. About 15 moves a seed are needed, to clear the owner.

| A relay's load | Moves in the first 4 s | In the next 3 s | Each seed's longest wait, s |
|---|---|---|---|
| By about three samples | 923 | 979 | 0.8, 0.8, 1.0, 1.2, 2.9, 3.4, 4.2, 4.9 |
| By a mean of 2 s | 556 | 201 | 0.6, 1.0, 1.2, 1.3, 1.8, 1.8, 3.2, 4.7 |

So the moves fell by 60%, and the waits show no clear gain. In one seed that we traced, the long waits began before any such move.

**The mean made the onset late,** with a p99 of 0.7 to 1.8 s in the first 4 s, against 0.5 to 0.8. A flare's first sample holds only part of it, and the next was then too few times the mean. Now both are set against the mean from before: 0.4 to 1.2 s.

**Doubts are what is left.** With S22 switched off, an earlier build's p99 was 0.35 and 0.39 s against 0.45 and 1.2, and under half as many requests took over 100 ms.

| Not built | Why |
|---|---|
| Let later writes pass a doubted one | Each would need another word, so on a hot key it would never run. |
| Drop a doubted `SET` that a later one overwrites | It needs no word. But it would leave no receipt, event or history, and helps no other command. |
| Fewer relays for a slot that needs fewer | That was the old rule. Each noisy sample added one, and each addition moved clients. |
| Move the hot partition to a prompt machine | It is the balancer's choice. At full size the two hottest were on two of the four most starved machines, probably because those were emptiest. |

In a fleet of twelve, the first of 2 million keys at Zipf 0.99 has 6.2% of requests, or 0.74 of a node's share, so it gets no relays. In one run at 100,000 a second with a drifting hot set, the busiest node had 1.18 times the mean, and 1.36 at worst.

On a commit before f2ce0b6f, the second in which a hot key's owner was killed had a p99 of about 100 ms with multiplexed clients.
