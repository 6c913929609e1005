# Hashes: two forms, and deadlines on fields

## Two forms

A hash of 5,000 fields, changed 1,000 times a second, wrote 150 to 233 MB/s, because each change wrote it whole. On the [collections' structure](collections.md) a change costs about its own size.
But that gives pages to anything over about 800 bytes, and the customer's main value is a trip's record of 1 KB: it would become several hidden keys, and a cold `HGETALL` several round trips.
So a hash stays one plain value up to 768 bytes, or up to 4 KiB if it has at most 32 fields. The plain form had to be read anyway, for earlier pools. Commands see one type, whose few operations choose between the forms.

Fields are filed by a hash of their names, for `HSCAN`'s cursor. Valkey lists up to 512 fields in their order of arrival, and programs come to depend on that, so each field also stores a number of arrival. It costs four bytes.

Transactions used to keep an index of each large hash that they changed often. A change now costs little without one, so that code is gone.

## Deadlines

By S11, nothing is reported expired until its deletion is in the log. Otherwise the next owner, whose clock may be behind, could bring it back. So `HGET` must sometimes write.

| Option | Why not |
|---|---|
| Filter by the clock, and write nothing | It breaks S11 |
| Class every hash command as a write | No `HGET` could precede a pending write, or run in a read-only script, and a lost owner would make it `UNKNOWN` |
| Delete all expired fields when one is met | After an outage of a feed, a million may be due. That would exceed the budget every time, and the key could never be read again |
| **Store a horizon: the time up to which fields are gone** | Chosen. One small write ends any number of fields, and 256 entries are removed with it, and with each later change of the set of fields |

With that write left out on purpose, the simulator found a field that came back in eight of the first 202 seeds of its recipe for moves.

The store runs a read again, behind the pending writes, if it turns out to change its key.

At first I forgot `WATCH`. `EXEC` compared only versions, so it committed although a field that the client had read had expired meanwhile. The simulator found it once fields had deadlines there.
`EXEC` now looks at the next deadline of each watched hash, and stores the horizon before it answers null, so that a retry succeeds.

Keys must go even if nobody reads them, and `EXISTS` must agree with `HLEN`. When every field has a deadline, the record takes the last one, and the store's ordinary expiry does the rest. A kind of its own tells `TTL` to answer −1.
At first a key with a later deadline of its own outlasted its fields, so `EXISTS` was wrong until a hash command visited it. I had guessed that closing that gap would make `TTL` load every value.
But the heads of such hashes are always loaded, for `WATCH`. So the store now reads the last deadline there: see [B200](bugs/B200-new-field-inherits-deadline.md).

A hash in which only some fields had expired kept their space until it was used: see [B248](bugs/B248-expired-fields-keep-their-room.md).
