# Hidden keys

**Problem.** Receipts and the pages of large collections must be saved in the same batch as a client's write, and survive checkpoints, cleaning, repair and moves.
A client's key may be any bytes, and existing pools hold such keys, so no prefix is free.

| Option | Why, or why not |
|---|---|
| A reserved prefix | An existing pool may hold a key with it. Escaping would rewrite those keys, and cost every request a look. |
| Keys longer than a client's limit | It needs no new format, but every receipt would carry 4 KiB of key. |
| A second index for each partition | Two checkpoints, two cleaners, and twice the repair code. |
| A flag beside the key, compared wherever keys are | Keys are compared in the cache, the tail, the merge, listings, lines and batches. One missed comparison would be a silent collision. |
| **A flag in the record, which inverts the hash's leading bit** | Chosen. |

All those places compare keys only among those of one hash. The same bytes in the two namespaces never have one hash, even with one hash bit, or in the cache's 28-bit tags. So those places
did not change. Only what computes a hash from a record reads the flag: replay, `check`, and the heir that appends a batch again.

Two places in the store trusted a hash table to have compared hashes, which it does only for seven bits, and not on every processor. They now compare the whole hash.

Pages of the index have no room for a flag, and need none. The merge already knows the namespace of whatever it adds or drops: from the tail, from a footer, or from the head that it has to read anyway.
The manifest's count of keys had eight bytes for at most 12 million, so its upper half now counts hidden keys, and earlier manifests read as having none.

**Cost.** A scan reads the heads of hidden records, and then leaves them out.

**Tests.** The drill `shared-names` uses every name in both namespaces. It notices `S17`, `S17.count` and `S17.listed`.
