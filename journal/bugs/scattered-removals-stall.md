# Scattered removals stall in a full pool

**Seen** in 2 of about 20 runs of a test that fills a pool with one set, and removes a quarter of it: `TRYAGAIN` for good.

**Cause.** A removal may use the reserve, as a delete does. But a tombstone dies with the next checkpoint, and a rewritten leaf stays. The old leaves lie one or two to a segment,
and the cleaner took none that was over 93% live. Only chance put enough in one segment, so the larger the pool, the surer the stall.

**Fix (T10).** What such batches store is a debt, and while it lasts the cleaner of a starved pair takes any garbage, thickest first. A batch that finds no room adds to the debt, since an heir does not know its predecessor's.

| Other way | Why not |
|---|---|
| No ceiling whenever the pool is starved | The unused end of a segment looks like garbage, so a full pool would copy itself for ever |
| No ceiling while the reserve is short | The same, once nothing is left to gain; and plain deletes would start it |

**What I got wrong.** The first drill passed without the fix: in segments of 4 KiB a value is too large a share, and keys chosen at random bunch up enough. It now shrinks one value in each segment of 32 KiB.
It then failed 4 seeds in 40 *with* the fix, for a second reason. Each borrowed segment is a row of the manifest, which took the checkpoint from four segments to five. A cycle that takes more than it repays must leave a whole bundle,
and deletes had left exactly that. They now leave two to five segments more.

**The price** is that such a removal copies up to a segment. It is slow, and ends as soon as the pool has room.
