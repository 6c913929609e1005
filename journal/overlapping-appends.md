# Several batches of a partition in flight

## The problem

A write to a partition that had a batch in flight waited for that to be saved, and only then began its own round trip and syncs. With skewed keys the busiest partitions always have one.
On a multiplexed connection every later reply waits too. The least that a write can take is one round trip, the rest of the commit under way, and its own commit, on the slower copy.

## Options

| Option | Verdict |
|---|---|
| More partitions | Does nothing for one hot key |
| Independent appends, each with its own retries | After a cut they would race to open a run, and each would need its own doubt. Not built |
| **Send early, and take outcomes in order** | Chosen. Cuts, retries and room stay as they were, for one batch at a time |

A follower is sent only if it needs nothing: no new segment, no room and no link. Otherwise it waits its turn. The format did not change, since a marker already held a count of unsaved batches.

A worker with over 24 partitions committing does not overlap. It is then behind, and smaller batches would only cost it more. That bound was not tuned.

## What needed care

- A read that depends on one batch may be followed by a write of its connection in the next. Taking the read back, as a handover does, would let it see that write. Hence S31.
- Receipts assumed one batch. A follower now needs a sheet that no batch in flight writes, so writes through gateways overlap too.
- A partition with a feed does not overlap, since each batch builds on the saved head.
- A batch that spans segments may send its later pieces late. Nothing follows such a batch.

The model has 43,241 states for five batches, three at a time, and finds each of three flaws. It has no restarts or second runs. The simulator's `overlaps` drill catches three sabotages.
Its first version missed followers that were wrongly refused: the owner woke only after its link had healed, and its batches were then simply saved.

Appends already have a connection apart from the cleaner's and checkpoints' writes, so none queues behind those on a link. They meet only at [the disk](writing-once.md).

## What it gained alone

Two runs each, with frames held; [the whole table](holding-frames.md#as-chosen) has the rest. Pooled at 300,000 a second, `SET` p50 went from 1.5 and 1.5 ms to 1.3 and 1.2. Multiplexed at 400,000, it went from 1.3 to 1.2,
and p99 from 3.9 and 4.6 to 3.7 and 3.8. Without holding, the better run had a p50 of 1.0. So 0.9 is missed: even at 100,000 a second and with no holding, a `SET` took 0.85.

**Pure writes gained nothing,** and stay near 200,000 a second against the aim of 550,000. A saturated worker does not overlap, and its limit lies elsewhere.
