# Reading the log as a history

## The problem

A rewind, a feed of changes and a standby that lasts all need every saved state of every key, in order. The partitions' logs have that, but nothing could read them except an heir.
[The result](../docs/internals/history.md) is `TENURE.CHANGES`. Its first design was made by reading the code. This is where building it went another way.

## Who reads

| Option | Why not, or why |
|---|---|
| The reader tails the pool | Bytes on both copies need not be saved (C6, C7). It would repeat the heir's reasoning, and could delay no free. |
| Extend the stored feed with values | It doubles the writes, and stops batches from overlapping. |
| Ask the owner | **Chosen.** It knows what is saved, and routing, users and confirmation exist. |

## An heir that appends again

An heir with one copy ends the run up to eight batches early, and appends those again (C8). A reader may have them already.

**Wrong guess.** The plan was for the reader to go back, and skip the batches that equal those it has. None does: the heir merges them into one batch, with the newest write of each key, in reverse order.

That makes it simpler. The merged batch covers every key of the batches that the reader has beyond the cut, each in the same state or a later one. So the owner goes on with the next run, and the reader needs no rule of its own.
The price is that a reader which had not got so far misses the states between those batches, as it does within any batch.

| Option | Why not, or why |
|---|---|
| Hand out only what no heir could cut off | An idle log's last batch would wait 100 to 200 ms for its marker. A snapshot's position would still need the other way. |
| Go on with the next run | **Chosen.** |

A cursor can be in a later segment than its run's end, if the last batch spanned segments. Generations are random, so only footers can tell which of two segments comes first. Reading on from the cursor to find out would hand out batches in doubt.
Hence the **trail**: the way from a cursor to the log's end is found first, once for each owner, and reading then has an exact end for every segment. The same list is what a hold keeps.

## Time

The plan was a stamp in every partition each second, always, behind a new level. The level was there because the batches of an earlier release would take the last stamp's time.

| Option | Why not, or why |
|---|---|
| Always, behind a level | Clusters with no reader pay, and each partition keeps a live record in its newest segment. Reading needs `tenure migrate`, after which there is no way back. |
| A stamp in each batch, while there are readers | Each batch speaks for itself. But with a write to a batch, it doubles the records, by which cycles fall due. |
| Each second while there are readers, with the epoch | **Chosen.** |

With the epoch, a batch takes the last stamp's second only if its stay is known to be the stamp's: it is the owner's own, or the one whose root the owner adopted, or a later stamp has the same epoch. Any other batch has no time, and the reader is told so.
That one rule covers earlier releases, readers that were away for long, and clocks in doubt. No format changes.

What it gives up: after five minutes with no reader, batches have no times, even if they can still be read.

## Holds

| The plan | What was built, and why |
|---|---|
| At most 1% of a worker's live bytes | 1% of the pool, by the worker's share of partitions. A few hot keys have almost no live bytes, and are what needs a hold. |
| Holds die in a move; count the gaps, and then decide | A new owner that expects readers holds everything for 5 s. It needs no read to know: its worker has readers, or the log that it inherits has a stamp. |
| A hold from the stored cursor | A reader names itself, and may give that cursor as `KEEP`. With no name, a hold could only lapse, and so would always keep five minutes. |

**Wrong guess.** The stamp was first looked for before the log was settled. In 2 of 600 seeds its only one was in the batch that the heir appended again, so nothing was held, and the sweep made a gap.

A node that has just started, and gets a partition with no stamp since its checkpoint, knows of no reader. Its batches have no time, and nothing is held, until the first request comes.

What a giver held is left to the sweep, as with pins. The receiver does not free what it has traced, since it would have to repeat the sweep's judgement.

## Cursors are signed

A cursor names a member, a segment and an offset. A damaged one would be a read out of range, and one of another pool would look like a gap, after which a reader would mix two pools in one archive. Eight bytes of the pool's keyed hash refuse both.

## With the last release

A pool of `513b6629` went to this build, back, and forward again, with 200 writes at each stage. One cursor got all 600. The 200 that the old release wrote had no time, and that release's `check` passed.

## Since then

[The archive](archive.md#why-readers-met-gaps) counted the gaps, and changed how a new owner learns of readers and when holds end.
