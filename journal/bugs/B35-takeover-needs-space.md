# B35: a takeover needed space

**Found by** fault tests on real processes, with kills and power cuts during large writes.

**How it showed.** In a nearly full pool, a partition could not be read until a dead memory node returned, or after a power cut ever again.
In an empty pool behind narrow links, an heir timed out at every try.

**Cause.** An heir that cannot know the last batch to be on both copies appended it again before it served. That took as many segments as the batch,
and had to end in 3 s. Nothing can be cleaned in a partition with no owner.

**Fix.** The heir still tries that. If there is no room within 0.5 s, or a batch of over 256 KiB is not written within 1 s, its first root ends the run *after*
the batch and counts those segments as having one copy. The other copy's segments were claimed before the batch was sent, so the heir then completes them
in place, by CAS from the marker where they stop, as soon as that node answers ([the choice](../last-batch-in-place.md)).

**Cost.** Such a takeover takes up to 1 s longer. A batch that was never acknowledged has one copy until its other node is back, and `status` shows that.
The root has a bit for it, so that a later owner completes it too. At first only the heir did, and a test on real processes
showed that after one more move the batch kept one copy.

**Elsewhere.** Handover settles by the same code. Deletes that needed several segments could trade one pair's last segments for another's without end;
they now claim all or none.

**Test.** The drill `no-room-to-settle`, with the sabotage `C8.complete`, and the recipe `brimful`.

**Wrong guesses.** Reading the batch outside the guard that blames a later heir for freed space, which one seed of 1,180 reported as damage. And forgetting a bad copy as soon as it had been completed. A read that had met it earlier reported it afterwards, in 3 seeds of 100.
