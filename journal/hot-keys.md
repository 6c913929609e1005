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

One key of 1 KB with 10% writes, closed loop, 16 source addresses, on the same shared machine; two runs each:

```
tenure bench --keys 1 --cache 16MiB --compute N --memory 1 --threads 16 --sources 16 --server-cores 0 --overwrite 0 \
    --closed 8192                    # or: --closed 1024 --pipeline 1
```

| | 1 node | 4 nodes |
|---|---|---|
| Pipelined, requests/s | 824,000 and 910,000 | 1,531,000 and 2,372,000 |
| Unpipelined, requests/s | 49,000 and 45,000 | 164,000 and 96,000 |

The aim was three times one node's rate, and one pair of the four reached it. The four nodes used only 2.1 to 3.5 cores
between them, and the gain follows that. We think that 16 addresses hash unevenly over four relays, and that a generator
thread cannot fill a relay alone, but did not confirm it. Pool verbs in two seconds were 16,500, 18,400 and 18,000 at 1%,
10% and 50% writes, background included, so they do not follow the rate of writes.

## Two things that the design left open

**Sharing breaks a pipeline's order.** The store orders a key's operations within a session, and a question for several
connections belongs to none of theirs. A `SET` behind a shared `GET` could overtake it on a cache miss. One session for the
whole relay would fix that, but every read would then wait for a commit. So a question is shared between connections only
if each has nothing else under way, and a pipelining connection shares only with itself.

**Redirects can loop.** Clients do not refetch the map unless redirected, so relays must redirect when the set grows. But
a client with two addresses could be sent back and forth. A relay therefore redirects only to one added after it.
