# B680: at full rate, an evening leaves gaps in the archive

**Open.** No answer was wrong: each gap was recorded, and its partition copied afresh. But the feed stops at a gap, and its states are lost to it.

**How it shows.** One evening of 3, 6 and 12 nodes on 16 cores, with 2 million keys of 1 KB in a pool of 1.5 times that, and a peak of a million requests a second, a tenth of them writes.
It had 10 gaps around its joins, kill and freeze, and 5 s were left uncovered. The archiver was 1 to 4 s behind. A flood of 350,000 writes a second, during the first copy, had 11 more. At a tenth of the rate, two evenings had none.

**Cause.** Not traced, since no owner logs why it ends a hold. Two things fit:

- [The limit](../../docs/internals/history.md#holds) is a share of 1% of the pool, which here is 30 MB for the whole fleet, or else 64 segments a worker. At the peak the fleet writes 100 MB a second. A pool for 400 million keys has 200 times the room for twice the rate.
- A pool of 1.5 times its data is nearly crowded all the time, and a hold ends when a member is tight.

[This patch](../../experiments/why-holds-end.patch) logs which it is, and lets `H_FEWEST` raise the limit. It has not been run under load.
