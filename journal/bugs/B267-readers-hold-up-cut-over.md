# B267: readers of hashes kept `export --follow` from cutting over

**Found by** outside testing of the tools.

**How it showed.** With only `HGET`s running, on hashes whose fields kept expiring, the cut-over never ended.

**Cause.** Storing a field's expiry is a write, and the feed told of it like any other.

**Fix (S49).** Each stored value has a cause. A feed leaves out those that no command changed, since the destination has the same deadlines. That covers scripts and transactions that only read, and the store's own tidying.

**Test.** The drill `unread-fields`, which fails with `S49.feed` sabotaged.

**Cost.** None found.
