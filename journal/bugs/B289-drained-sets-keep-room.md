# B289: sets that had been drained kept a quarter of their room

**Found by** outside testing of collections.

**How it showed.** A pool that must hold 76.8 MiB gave a lasting `OOM` after 49, beside 28 sets of ten members.

**Cause.** By T5 a change merges one branch. Large removals outran that, and an idle set has no later change to finish the work.

**Fix (T16).** A change merges every node that has lost half its keys. It stops at 16 MiB, since branches reach that point together, and a large change would otherwise exceed its budget.

| 400,000 entries, as a share of their first room | Half removed | 90% | 99% | All but 100 |
|---|---|---|---|---|
| Keys of 100 bytes, 1,000 at a time: before | 125% | 55% | 39% | 34% |
| After | 125% | 25% | 2.3% | under 0.1% |
| Values of 100 bytes, 5,000 at a time: before | 104% | 94% | 91% | 78% |
| After | 104% | 16% | 1.4% | under 0.1% |

**Test.** `a_collection_that_has_been_drained_keeps_little_room`.

**Left.** A collection that is being drained can still take two and a half times the room of what it holds, and `MEMORY USAGE` does not show that. One that 65813d0e drained keeps its room until it changes.

**Cost.** The largest change in those runs wrote 2.6 MB, where it wrote 0.8.
