# Testing the core of 0.5.0

There are eight finds. Each is a wait or a refusal at a gateway that the manual rules out. None loses data or gives a wrong answer.
Causes come from reading the code, and no fix was built. The three cores were shared with builds. Each script takes `BINARY [--control]`.

| Bug | Takes | Shows as | In 0.4.0 | Script |
|---|---|---|---|---|
| B1000 | An outage of 3 s | A busy connection has every write refused, long after it | Yes | `busy_connection_stays_refused.py` |
| B1001 | An outage of 5 s | After one `UNKNOWN`, `MGET` and `DEL` of healthy keys are refused | Yes | `open_write_bars_healthy_keys.py` |
| B1002 | A link of 10 Mbit | Beside values of 4 MB, a doubted write is never answered | Yes | `word_waits_behind_long_order.py` |
| B1003 | Pauses of 0.2 s | A gateway with many new connections serves next to nothing | Yes | `pauses_stop_a_gateway.py` |
| B1004 | No fault | One slow script makes writes of other partitions fail | Yes | `slow_write_stops_other_partitions.py` |
| B1005 | No fault | Writes behind a slow script stop a whole channel | Yes | `waiting_writes_stop_a_channel.py` |
| B1006 | No fault | Pipelines of a long read and a write starve a script of 0.3 s | Milder | `long_reads_restart_a_script.py` |
| B1007 | No fault | One such pipeline stops a partition until a slow script ends | No | `closed_lane_waits_for_one_write.py` |

## What was run

The recorded load was the earlier outside one, with TLS, watches of several keys, and a stricter order for `WATCH`. Ten runs had 38 minutes of load and 1,242 faults. One lasted 20 minutes, with 717 faults.

| Subject | Runs |
|---|---|
| Two or three threads to a node | 8, of which 3 had relays, with 7.2 million reads of a hot key |
| TLS | 4, with 3,187 bridged batches or more |
| Lossy links, or narrow ones of 3 to 100 Mbit | 5 |
| Cuts between zones or from the pool, beside stalls of memory nodes | 4 |
| Only joins, leaves and restarts | 1, with no error at a gateway |

## What held

| Promise | Checked |
|---|---|
| Linearizable keys, and each connection's order | 3.07 million answers, in 6,618 groups |
| Acknowledged writes survive, and apply once | 877,591 |
| A refusal changes nothing | 39,774 writes |
| A write of unknown outcome applies once at most | 10,526, of which 2,256 were given up at a gateway |
| `WATCH` misses no change | 86,431 commits |
| Waits of 5 s at most | 759,599 probes, with the two exceptions below |

No process panicked, and `tenure check` passed after each run.

**Planted faults.** The checker caught 100 of 100 missed watches in which a sure change lay between `WATCH` and `EXEC`. The earlier 33 of 100 included plants with no such change.
With any write between the two it caught 95 of 100. Four of the other five changed nothing. The fifth was a `COPY`, which probably only read the watched key.
It also caught 100 of 100 each of lost, doubled, swapped and refused writes, 97 of 100 stale reads, and 88 of 100 lost messages.

**Runs that it flagged.**

- One group had `HSETEX` with a deadline that had passed, which changed nothing. The model took that for a change, and is mended.
- One run had `FLUSHALL`, which the checks of jobs and settled keys do not allow for. Its groups held, and it passed without flushes.
- One wait at a gateway took 5.2 s, and one pipeline on the any-key port over 15 s. That run had slow scripts and long values, so both fit B1006 and B1007. They were not traced.
- A direct client waited 5.1 s with several faults at once, which is outside the promises.

**I8** cannot be reached, by the code. `fetch` tries again after every error that would be `Busy`, so no such refusal gets to `issue_for`.

## Leads

- A lane is also closed by a write whose client has given up, and by `Overtaken`. So clients that time out may cause B1006 and B1007 with no long value.
- In B1004, the crowded ledger forgets receipts after 10 s. A write that has waited that long would get `UNKNOWN` at its owner's failure, though the heir serves at once.
- On a node, `held_since` outlasts a try. A slow request that meets two planned moves, over 3 s apart, would get `TRYAGAIN` at the second.
- A node's own write that waits behind a doubted one has no permit. If its partition leaves and returns within those 2 s, a write that was given up could land late.
- A gateway that is cut off from only a relay would wait 150 ms for each read of the hot key.
- While an outage lasts, each queued `MGET` over several slots waits its own 3 s, one after another.
- Not run: an heir that finds a bridge behind a large batch, damage in a side log, a pause during the first poll of clocks, gaps in the directory, and links with delay.
