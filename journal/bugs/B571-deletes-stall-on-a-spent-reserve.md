# B571: with a member dead, cycles spend the room for deletes

**Found by** the drill `many-small-deletes`. It failed 1 seed of 852 on the first build with [one verdict on free space](../one-verdict-on-space.md), and none of 1,064 before it, so the verdict was suspected.

**How it showed.** Some deletes get "timed out waiting for the cleaner to make room" for 5 s or more. Nothing is lost. There are two causes. Neither involves S179 to S181, and 513b6629 has the code of both.

## An index straddles two segments

Seed 84, on that first build. A checkpoint goes on in the last one's segment if `offset + expected % size < size`. But `expected` counts the directory three times.
With segments of 4 KiB, an index of 2.2 KB was put at 5.4 KB. The remainder of 1.3 KB fitted behind the 2.3 KB that were there, and the index did not. So the cycle took a segment from the reserve, and kept the old one too.

In the second round of deletes, 26 of 27 checkpoints in a row did so. One list fell from 44 segments to the 18 that deletes must leave. The next cycle would have freed the extra segments, but idle partitions have none due.

With the open segment unused from the member's death on, and the same trace until then, the seed passes. On ba7e8f68, before the verdict, 31 of that seed's 130 checkpoints after the death straddle, and it passes with room to spare.

**Fix.** An index goes on in the open segment only if all of it is expected to fit. One that starts afresh never holds more segments.

**Test.** The drill now fails if any index straddles after the death. Without the fix, 20 seeds of 20 do.

## A delete that only queued is taken for a debt

Seed 4506, on ba7e8f68 and 32b63576, which are both before the verdict. It fails without straddling too.

On a slow disk, 32 partitions queue for the lists, and some deletes time out after 1 s while each list has at least 45 of its 56 segments. T10 takes any such failure for an earlier owner's debt, and has the partition clean thin garbage.
Each of those cycles borrows 10 or 11 segments and frees as many. A few at once empty a list, so more deletes time out, and each adds a debt. 36 such cycles ran in 3 s.

With `--sabotage T10` the trace is the same until the first debt, and the seed passes.

**Fix.** A delete that fails adds a debt only if some list was too short to lend to it. With that alone, the seed passes at 32b63576.

**Test.** None but that seed.

**Limit.** Where a list is short because of other loans, a delete still adds a debt, and such cycles may still keep the reserve from deletes. B37's limit stands too.

## With both fixes

No seed failed of 484 of this drill, 47 of `scattered-shrinking`, 167 of `large-index`, 91 of `merges` and 78 of `full-pool`. The stall was too rare for those counts to show that it is gone. No real process has run with the fixes.

**Wrong guess.** That the early claims of S181 or the advances of S180 had drained the reserve before the death. The old code entered the outage of seed 84 with less: 35, 35 and 44 segments, against 41, 44 and 51.
