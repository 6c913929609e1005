# Overload, takeovers and the 5 s

Load alone should never cause a takeover, and a takeover should delay keys for at most 5 s. Three failures said otherwise.
We expected one cause, and found three. All figures are from a shared virtual machine whose speed varied by two times.

## A takeover under bad clients

`overload::overload_leaves_memory_bounded_…` failed once at `bb2e2e1`, at a load average of 190: the node's beats stopped for 0.7 s.
`experiments/turn-meter.patch` splits each turn, and each gap between beats, into CPU time and time spent waiting for a core.

Nine tenths of a gap was waiting for a core. But the node needed about 100 ms of CPU to get from one beat to the next, and that
was its own doing:

- A turn took the first 512 events. With 10,000 busy connections a beat's reply waited for many turns, and the next beat waits for it.
- Turns were limited by counts of requests and bytes. They lasted up to 52 ms, mostly in doubling the buffer of a client that did not read,
  and in copying all of its long replies at once.

Counts also miss blank lines, and short commands on long values. With those, `serving::overload::costly_input_…` had 0.2.0 taken over
in one run of two, with no other work on its cores.

| Option | |
|---|---|
| A longer silence before a verdict | Not built. Every freeze would cost more, and a client could still make a turn longer. |
| Beats from a thread of their own | Not built. A worker that is stuck would go on beating, and its leases would lapse anyway. |
| Finer counts | Not built. Each command would need a price. |
| 4 ms a turn for each kind of work, and all events at once (kept) | The two long steps were also cut into pieces. |

The scenario on two cores, unchanged:

| Busy loops on those cores | | 0.2.0 | After |
|---|---|---|---|
| None | The longest turn's CPU time, in each run | 39 ms; up to 52 ms on eight cores | 6 to 16 ms |
| 12 | Runs with a verdict of death | 3 of 8 | 0 of 8 |
| | The longest gap between beats, in each run | 415 to 1,493 ms | At most 311 ms |
| | In that gap: CPU time, and turns | 67 to 125 ms, 7 to 16 | 10 to 27 ms, 2 to 4 |
| 30 | Runs with a verdict of death | | 0 of 2; gaps of up to 294 ms |
| 60 | | | 1 of 1 |

With 60, the gap was 2.5 s, of which 2.45 s was waiting for a core. Nothing within a node can cure that. Some turns on loaded cores
still show 20 to 30 ms of CPU time, even in tasks that only pass on events. We guess that the kernel's own work is charged to them.

Saturated, with both builds running side by side, four runs each: 253,000 to 305,000 pipelined requests a CPU second before, and 270,000
to 393,000 after. Unpipelined, 45,000 to 52,000 and 44,000 to 56,000. So any cost is below the noise.

## Half the fleet dies, and the rest are saturated

On the small cluster a read waited 7.0 s. We guessed that recovery had queued behind clients' work. It had not: the takeovers were over in 2 s,
and that read fell due 5 s after the kill. Its slot was one of those in the 7,000 planned moves that followed.

On one machine, we killed four nodes of eight and at once raised the rate beyond what the rest could serve:

```sh
tenure bench steady --keys 1M --compute 8 --partitions 512 --pool-ratio 2 --overwrite 0.2 --server-cores 5 --memory-cores 3 \
    --rate 270k --profile "0s=40%, 2900ms=40%, 3s=100%, 13s=100%, 13100ms=20%" --events "3s kill 4" --duration 16s \
    --give-up 30s --batch-window 4ms --read-back-written
tenure-audit run --nodes "$NODES" --duration 14s --pause 20ms    # beside it: clients that have no backlog
```

Verdicts came after 0.12 to 0.15 s of silence, and the last heir served 0.4 to 0.6 s after the first verdict. The audit's longest wait, which
includes the slot map, was 0.5 to 1.1 s in all 18 runs of either build, with the pool in RAM. One earlier run, on a shared disk where writes also stalled, had 1.7 s.
The rest was the generator's backlog, which the planner made worse.

A saturated worker's rate is what it can serve. It does not fall when partitions are taken away, and a slow worker looks idle. So the
planner never settled, and in one run left a node with 536 partitions and another with 101. Each move also sent requests that had queued at the
giver to the back of the receiver's queue.

| Option | |
|---|---|
| No balancing after the kill, as a test | The longest wait fell from 15.7 to 5.6 s, with 2 million keys. But replacements would get nothing. |
| Workers report that they are behind | Not built. The backlog is in the client. Busy time and deep pipelines also occur in healthy workers, and a false report would stop balancing. |
| The last loads stand for 30 s after a quarter of the workers die (kept) | Joins, leaves and hot slots are still handled. The 30 s is twice the backlog's length on the small cluster. |

Both builds ran at once on the same cores, three times:

| | 0.2.0 | After |
|---|---|---|
| Moves | 931, 1,367, 628 | 125, 87, 0 |
| Served in the overload, of 270,000 a second | 192,000, 163,000, 242,000 | 181,000, 136,000, 276,000 |
| The worst second's median read | 4.5, 4.7, 1.1 s | 4.0, 8.2, 0.2 s |
| The longest read | 11.9, 12.6, 4.8 s | 6.4, 8.5, 0.9 s |
| The audit's longest wait | 0.6, 0.7, 0.7 s | 0.6, 1.1, 0.7 s |

In the two deepest overloads the new build served fewer requests. We do not know why; the moves may have given cached keys more than their share.
Six more pairs ran on separate cores, whose speeds differed too much to compare.

## Eighty workers on two cores

This scenario once had a wait of 5.7 s, and neither change cures it. Nine runs on two cores passed, with longest waits of 1.3 to 4.99 s. Its
proxies are over 2,000 threads, and on average 34 to 78 threads were waiting for a core. The slowest takeovers spent up to 2.7 s in getting a
lease and the root, and their logs were one to four segments long. So it is starvation, of round trips and not of one node. The scenario still asks for eight cores.

## What is left

- A client that offers more than the fleet can serve has a queue that grows without bound, whether or not an owner changes.
- The planner is still misled by saturation that no deaths caused, or that outlasts the 30 s. For those 30 s it does not see a shift in load,
  unless a slot turns hot.
- The small cluster's run has not been repeated.
- The one `OOM` in a bulk load was not reproduced by 7.5 million writes on 24 nodes, with the pool two thirds full.
