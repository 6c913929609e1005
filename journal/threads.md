# Threads: messages, locks, or a node each

## The problem

Clients route to nodes, not to threads. In a node of four threads, three requests in four arrive on the wrong one. We had
chosen messages on paper: each worker owns its partitions, and nothing on the request path is shared. The aim was 80% efficiency,
and four threads carried only about 70% of what four nodes do. So locks deserved a try.

The profile of four threads differs from that of four nodes in three places, all of them cache lines that change cores: posting
to a sibling's mailbox (5.4%), the reference count of the arena that replies are cut from (6.4%), and the kernel's copy of a reply
that another core wrote (6.7%, against 4 to 5%).

## Options

| | |
|---|---|
| Four nodes | One thread each. No request crosses: the ceiling for either design. |
| Messages | As shipped. |
| One letter | Messages, with a turn's batch handed over whole instead of copied under the mailbox's lock. `experiments/batch-as-one-letter.patch` |
| Locks | One letter, and any thread answers a cached `GET` itself, under a mutex on the owning worker's cache. `experiments/reads-under-locks.patch` |

The locked side covers cached reads, which are about half of all requests, and flatters them: a hit may overtake its connection's
earlier commands on the key, which the product must not allow. Misses and writes still travel as messages. We did not put the log
and the index under locks as well. They are the parts with long critical sections, so they had less to gain than reads did.

```sh
tenure bench steady --keys 660k --server-cores 6 --memory-cores 2 --memory 2 --closed 8k --threads 4 --duration 3s \
    --overwrite 0.6 --compute 1 --compute-threads 4 --connections 4      # or --compute 4
```

Thousands of requests a second, in alternating runs, on 16 cores of a machine whose other 16 were busy. The pool was in `tmpfs`.

| | Runs | Median |
|---|---|---|
| Four nodes | 1,733, 1,961, 1,937, 1,900, 1,832, 1,754 | 1,866 |
| Messages | 1,122, 1,278, 1,347, 1,283, 1,361, 1,243 | 1,281 |
| One letter | 1,068, 1,431, 1,094, 1,337, 1,351, 1,333 | 1,335 |
| Locks | 1,185, 1,283, 1,274, 1,379, 1,357, 1,197 | 1,279 |
| Unpipelined, one letter | 380, 363, 358 | 363 |
| Unpipelined, locks | 360, 366, 364 | 364 |

## The first choice

Messages stayed. Locks gained nothing, and would have cost the simulator its determinism. One letter's gain is inside the noise.

We had expected locks to win on hits. We think, but did not measure, that they only move the same traffic: the mutex, the entry's
read count and the value itself still change cores, where a message moves the request and the reply.

## Every thread is a node

The table's best row needs no code for threads at all, and messages had also cost a wrong answer ([B162](bugs/B162-write-passed-between-threads.md)).
So `--threads N` now starts N nodes on N ports, and the channels between threads are gone. The figures above were not measured again.

| Question | Chosen | Not chosen, on paper |
|---|---|---|
| Ports | The next ones, passing over the process's any-key and metrics ports | Refusing the clash. Our own scripts put the any-key port right after the cluster's, so others' will too |
| Metrics | One port, which asks each node by a message, and adds up | A port each. An unchanged Prometheus would silently read one node in N |
| Scripts | One library for the process | One each. A pool of connections to the any-key port would load a script on one node, and call it on another |
| `CLIENT LIST` and `KILL` | The asked node's. Ids differ across the process, so that an id never names a stranger | The process's. Cluster clients ask every node, and would see each connection N times |
| The any-key port's requests for a node of the same process | TCP, as for any other | A shortcut, which is what was just deleted |

It costs N times the connections, and a frozen process costs a client one time-out for each port.
