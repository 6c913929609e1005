# Storing a collection's pages

**Problem.** A [large collection](collections.md) is a head and pages. A command learns which pages it needs only as it runs, but the store wanted every key named and loaded first.
And `SET` replaces a value without reading it, which would leave its pages behind for good.

## Loading

A page has no line of its own. Only a job that is first in the head's line can reach it, so it cannot change under that job.

A job that finds all its pages in the cache runs on the spot, as any other. One that misses becomes a costly job. Those already have a task, a budget of bytes, and a way to be taken back, so a second, quicker path for loads was not built.
The price is a task and a confirmation of the time for each command that misses. Loaded pages are held by the job, and only offered to the cache. So a cache of no size still serves a command that reads 5,000 pages.

To run a command again from the start for each miss is quadratic in a long script. So a job that suspends itself after a miss is resumed instead.

The first plan had reads of collections wait for pending writes, so as not to mix versions. But a set of drivers always has a pending write, and every search would have waited for a sync.
The cache holds only committed pages, and a batch enters it all at once. So a read may precede the pending writes after all, provided that it skips their pages too, and gives that up if it has to load.
Such a read must not pass its misses on: a pending `RENAME` may have put those pages under another key's line, and it would cache a stale one.

A page that has just been written is nearly always read by the next command, but the cache admits only what has been read twice. So new pages enter as if they had been.

## Finding orphans

| Option | Why, or why not |
|---|---|
| `SET` reads the old value | One more read for every uncached `SET`, in every pool. |
| A registry of collections, which a sweep compares with their keys | A hash index cannot list it without reading every record's head. A dense array needs its own free list. Every hash over 800 bytes would be swept, for ever. |
| The checkpoint notices a dead head | It would have to save that before it commits, through a log that may be waiting for that very checkpoint. And a dead head may only have been renamed. |
| A counting filter of the keys that have pages | Jobs would share its counters, which must then be undone, and loaded before an heir's first `SET`. |
| **A mark beside each such key** | Chosen. The index is the filter: it says from memory that a mark is absent. |

The mark holds the id and bound, so `DEL`, expiry and `SET` are one case, and none reads the head. The store compares the heads that a job stores with those that it replaces. So no command has to remember to free anything,
`RENAME` costs nothing, and a head that two keys would share is refused.

A mark named by its key's 64-bit hash would be shorter, but a collision would reap a live collection. It has the whole key.

**What it costs.** Measured in the store's tests, as loads for each blind write of a new key: none if the partition has no pages; none if its index is in memory; one otherwise.
Receipts are hidden keys too, and would have put every partition in the last case. That is why the manifest does not count them. The time that the look takes was not measured.

## Reaping

Graves form a queue of numbered keys, with the range in one more. The range is never rolled back when a batch fails, and so needs no undoing: the reaper only finds a grave absent.
The reaper is an ordinary job on its grave's key, and counts as a delete.

After `accept-loss`, pages whose mark or grave was lost keep their space. Nothing finds them.

## Tests

The drill `pages` keeps the sum of a value's pages in its head, and changes, reads, renames and replaces values while owners change. It notices `S19.pending`, `S19.committed`, `S19.mark` and `S19.graves`.
