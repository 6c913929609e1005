# B942: stalled workers look idle, and are given more partitions

**Fixed.** Found by outside testing at the limits, as a cause of [B792](B792-relief-never-rests.md). It was new in 0.5.0, and no answer was wrong.

**How it showed.** 14,000 even puts a second met a pool 80 ms away, whose cleaner could not keep up. The 64 partitions made 409 moves in 25 s, 5,600 requests a second were answered, and 80,000 failed.

**Cause.** A worker counts requests as they reach its store, but a stalled worker's clients stop sending. So its rate is what it serves. M31 let any worker with 1.3 shares give to saturated ones, and those that worked gave to those that had stalled.
The correction for that skipped workers with under 16 partitions. Each stall also looked like a shift, so relief came after 40 ms, and nothing waited for the last relief's moves.

**The fix.**

- **M52.** Only a worker that is out of processor time may give to saturated ones. Where most are held up, one that was in the last 3 s takes nothing, and neither a shift nor a queue shortens the second that a shortage must last. The planner asserts the first.
- **M53.** No relief begins while a move is under way or unmeasured. That replaces the rule by which delayed workers went along with another's relief.
- Demand is inferred for saturated workers of any size.
- Each plan is asserted to move nothing to its owner, to a worker that is no member, or from a dead one.

**After.** The script made no move, and 8,400 a second were answered. 33,000 still failed, since the cleaner is the limit (B943).

Eight simulated evenings that lose a zone (`--weight 100 --load 40 --loses-a-zone`), while it is away:

| Planner | Moves, over those needed | Requests over 100 ms, for each partition lost |
|---|---|---|
| 0.5.0 | 1.21 | 65 |
| M53, but a pressed worker's shift may interrupt | 1.27, and one seed 1.59 | 71 |
| **M53** | 1.12 | 77 |

**The exception was my wrong guess.** It was to keep the quick relief of a newly hot key. But an heir's backlog is a shift too, so reliefs followed one another every 200 ms.

**Cost.** A worker that is really short waits for others' moves and 0.8 s more. In four evenings of an overloaded fleet whose nodes differ threefold, late requests went from 209,000 to 144,000 during the growth, and from 79,000 to 125,000 in the 10 s after it.
The longest wait went from 5.0 to 7.3 s, and both ended with the same p99 (B631).

**Not done.** The planner lost one constant and one rule, and is no shorter. `SURGE` stays, since it is also what starts a hot key's relays promptly.

**Tests.** `a_fleet_that_waits_for_the_pool_stands_still…`, `a_joiner_takes_as_much_from_a_stalled_worker…` and `a_relief_waits_until_the_last_has_ended…`, and the script `relief_shuffles_a_stalled_fleet`.
