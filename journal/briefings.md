# What a move reads

## The problem

With small values, pool bytes rose 2.4 to 3.1 times in a doubling, and 6.2 times in a shrink. [At full size](where-the-time-goes.md) a receiver made 15 moves a second, and a takeover took 0.7 s ([B632](bugs/B632-moves-take-a-minute.md)).
[The design](../docs/internals/moves.md) is now C70 to C73 and S260. [The planner's pace](pace-of-moves.md) is a separate change.

## The count

For a partition of 24,000 keys, by reading the code; the earlier bytes were traced at 513b6629. `s` is its log's segments since the checkpoint, up to 16, and `c` is how often that log was cut. With 1 KB values, `s` is about 8. At full size, `c` was about 6, by the rate of cuts.

| A handover | Before | Now | Least |
|---|---|---|---|
| Round trips in a row | 14 + `s` + 2 `c` | 7, and 3 more for a pair's first | 3: offer, promise, look |
| Of those, with the keys unserved | 2 | 2 | 2 |
| Index pages from the pool | Up to 105 KB | 0 | 0 |
| Manifest, footers and the open segment | 13 to 65 KB | What was appended meanwhile | 0 |
| Verbs a second while it waits, at both ends | 3,750 | 190 | 0 |
| Seats and offers, read and written | 13 KB for polls, and the rest | Most of [the 16 KB](#what-each-change-gained) that a move now costs | 4 KB |

| A takeover | Before | Now | Least |
|---|---|---|---|
| Round trips in a row | 6 + `s` + 2 `c` | 5 + the greater of `c` and the longest run | 3 |
| Copies of the open run that are read | 2 | 1 | Only its listing |
| Index pages | All, in bulk, within 100 ms | Each at its first miss | The same |

On the machines of that run a round trip took 14 ms at the peak, so some 30 of them took over 250 ms. That was the time above which a receiver halved its room. This would explain B632, but no trace confirms it.
CPU time for each move was not measured.

## Options

| For a handover | Verdict |
|---|---|
| The giver appends a listing of its open segment | Not built. It needs a new level, and leaves the chain of footers, the manifest and the pages. |
| The giver writes a checkpoint first | Not built. It writes 105 KB twice, to save less. |
| A briefing as an order on the existing channel | Not built. It would wait behind forwarded requests at the very node that is overloaded, and hold the partition's lane if the giver froze. |
| **A briefing on a line of its own** | Chosen. It changes nothing in the pool, and an old or silent giver costs only time. |
| The hottest values too | Not built. [At best](joins.md#what-each-idea-buys) that saved half a percent of the verbs. A cache of gigabytes might decide otherwise. |

A briefing is taken from the giver's index, not from a copy of its log's listings. Keeping those would add a fifth to the memory that a tail takes.

| For a takeover | Verdict |
|---|---|
| **Read what the root names side by side, and only one copy** | Chosen |
| A trail of the log's segments beside each seat, so that all footers are read at once | Not built. It would give 5 round trips for any log, but a seat has 8 spare bytes. It needs a larger seat, or a record that the root names and a root for each segment. |
| Planned heirs are briefed beforehand | Not built. Each worker would hold and refresh a second set of manifests. |

**The first draft of C73 was wrong,** and was caught on paper. An equal marker does not show an equal log: a batch that spans segments is a CAS in each, and a copy that an earlier heir has fenced takes only the last.
The drill `half-a-batch` loses an acknowledged write under that draft.

## What each change gained

All are counts, from dev builds on four cores of a busy machine. The load is 10,000 requests a second on 4 million keys of 32 B, in 128 partitions, with 2.5 bytes of cache a key. Three nodes become six and twelve; one is killed; three are left.
*Extra* is the pool's traffic above the greater of its levels before and after, for each key that moved. A row with one figure is one run.

| Build | Extra, 3 to 6 | Worst second, 3 to 6 | 6 to 12 | 11 to 3 |
|---|---|---|---|---|
| b824f41a | 6.7 B | 2.7 times | | |
| Single pages, and no briefing | 5.4 B | 2.6 | 3.6 | 2.9 |
| And a short read of the directory | 5.2 B | 2.5 | 3.5 | 3.0 |
| And briefings, with rings | 2.4 B | 1.8 | 2.4 | 1.5 |
| And the planner's new pace | 3.9, 2.9, 3.2 B | 1.9, 1.6, 1.6 | | |

With 12 million keys, three times the rate, and the old pace:

| Worst second | 513b6629, on eight cores | Now | Extra now |
|---|---|---|---|
| 3 to 6 | 2.4 times, over 5 s | 1.5 times, over 2 s | 1.6 B |
| 6 to 12 | 3.1, over 5 s | 1.8, over 2 s | 2.4 B |
| One of 12 is killed | 2.0 | 1.4 | 4.0 B |
| 11 to 3 | 6.2, over 2 s | 1.8, over 2 s | 0.6 B |

No request failed, and no answer was wrong. **The aims, of 1.25 times and 1 B, were missed.** A shrink shows what a move itself now costs, which is 16 KB. A doubling adds these, which matter in so small a fleet:

- A joiner samples 512 segment headers on each member, which is 150 KB for three.
- Each node's beats and smaller frames add about 130 KB a second for good. The measure counts those until warmer caches have made up for them.
- A receiver gets no shortcuts, so for a second or two it misses more often than its giver did.

An heir must read its pages at some time, which is the 4 B. They now come singly, as they are needed.

With 1 KB values, 16 partitions of 24,000 keys and a pool 10 ms away, in one run each:

| | b824f41a | Now |
|---|---|---|
| A joiner's reads, with 8 moves | 2.4 MB | 0.32 MB |
| An heir's reads, for 8 takeovers | 2.0 MB | 1.4 MB |
| Those takeovers | 64 to 160 ms | 58 to 148 ms |

Those logs had no cuts, so **a takeover is hardly quicker**: the chain of footers remains. What C72 gains for a log with cuts was counted, and not measured.

## Wrong guesses

- **For ten minutes, no real move was briefed.** The giver's end of a line was awaited inside the arguments of a debug message, which are not evaluated at the default level. The simulator logs at that level, and every real test passed, since a failed line costs only time.
  I first blamed the joiners' fixed costs for the poor figures. A shrink, which has no joiners, showed otherwise. `moves_briefed` and a test of real processes now watch for it.
- **That search found a cost that nobody had counted.** Each process read the whole directory, of 64 KiB, twice from each address in `--pool`. It now reads to eight vacant entries.
- **Waiting 100 ms for a briefing was not harmless.** It delayed the moves from a node that nobody could reach, and a seed of `unreachable` missed its 5 s. Such a giver is no longer asked.
- **Idle workers first waited 300 ms after a takeover to load pages.** A test of blind writes met a partly loaded index. Only requests and handovers now put that off.

## On separate machines

In [a rehearsal](rehearsal.md) at a quarter of the full size, with the planner's new pace too, a doubling took 4 s, and a receiver in the shrink made about 100 moves a second. At full size it had made 15.
The median takeover after a kill took 0.42 s, against 0.73, and as long as before when a zone was lost. The machines, the fleet's size and other code differed, so none of that is this change's gain alone.
[An independent check](recorded-check-of-briefings.md) of 4,857 handovers, with briefings and faults, found no wrong answer. The fleet of 96 on one machine was not run again.
