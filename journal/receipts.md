# Receipts

**Problem.** When an owner fails, whoever sent it a write cannot tell whether that applied. To send it again may double it, and not to may lose it. The tools guessed from the key's state
([B1](bugs/B01-late-writes-of-tools.md), B169), and forwarded writes got `UNKNOWN`. The answer has to be in the batch that holds the write.

## Where they are kept

The figures are arithmetic, for 16,384 partitions, 2,000 senders and 200,000 writes a second. A short receipt takes 33 bytes.

| Option | Why, or why not |
|---|---|
| The last number of each sender, as in Raft's sessions | Different keys execute out of order, so a mark is wrong. And 33 million pairs of sender and partition would each need a row, to write once in 160 s. |
| A key for each receipt, with a deadline | Each write would add a key and then a tombstone, which triples the changes that start checkpoints. |
| One key that holds all that are unacknowledged | A partition with 10,000 writes a second, from senders that acknowledge after 0.1 s, would rewrite 33 KB in every batch. It needs a second mechanism to spill into. |
| A ring of keys, one a batch, with no acknowledgements | Two minutes of a busy partition are 100,000 keys for an heir to read. |
| **32 sheets, and each batch overwrites the emptiest** | Chosen. |

A receipt that is acknowledged soon is written once. A sheet that holds a long or lingering one is not the emptiest, and so stays as it is: spilling needs no code. An heir reads 32 known keys in one wave,
and only when the first write with a sender comes. A quiet partition uses two or three sheets.

## Forgetting

A receipt that nobody acknowledges must go in the end, and a repeat must then not run. The stored floor is compared only with the time that the write itself carries, so no clock decides whether it runs.

The trap is a sender whose clock is far ahead: forgetting its receipt would raise the floor over everyone, for good. To refuse such writes would turn a wrong clock into an outage, and a floor for each sender is unbounded.
Instead receipts are forgotten in the order of their times, and by age only once the cluster's time has passed them. So that sender's linger, and raise the floor only if they alone fill the partition's room.

First sendings are not compared with the floor, or a sender whose clock is behind could not write at all. So it is the sender's fence, and not the receipt, that stops a first sending which arrives after its repeat has been acknowledged.

## Writes that change nothing

`SET k a XX` fails, its reply is lost, and a pipelined `SET k b` applies. Without a receipt, the repeat would now succeed. The same holds for a put that a full pool refused, behind which a delete made room.

To append for each of those would cost a failed lock a sync. So the receipt is left loose, and goes with the next batch, whoever causes that. It outlives a batch that fails, since its write has been answered.
One that saw a pending write simply joins the next batch, which spares a third kind of receipt.

## Found while writing it

- A receipt could be forgotten while its batch was still being filled, and that batch then had no sheet to carry the floor. A floor that is not saved now counts as news.
- A batch with a sheet has a value in it, and a full pool would have refused its deletes. A segment of tombstones and sheets must also still count as borrowed from the reserve.
- A repeat that times out before it has looked for its receipt must not be told "not applied". It gets `UNKNOWN`.

One needless `UNKNOWN` is left, by reading. A write changes nothing, its reply is too long to keep, and a batch of its partition fails during the round trip that confirms it. It is then run again, and finds its own receipt.
That is only an error, and a case to exempt it was not added.

## Tests

The drill `repeats` has senders that lose replies and resend pipelines, through crashes, handovers and stalls, with clocks an hour ahead and behind. It notices `S18`, `S18.loose`, `S18.undone` and `S18.floor`.
The store's own tests have the limits: long replies, 90,000 senders, and a full pool.
