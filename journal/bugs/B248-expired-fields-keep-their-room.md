# B248: expired fields filled the pool, and barred reads

**Found by** outside testing of collections.

**How it showed.** With 2 MB alive, `HSETEX` of 1,000 fields at a time filled a pool of 30 MB. After 160,000 fields of 1 KB had expired, `HGETALL` of the other ten was over the budget.

**Cause.** Only commands removed expired entries, 256 at a time. Listing a hash loaded their values too.

**Fix (S49).**

- A segment's time for review now counts its hashes' next deadlines, so the search for expired keys finds them, and the store tidies them.
- The horizon returns to zero once no entry is behind it. So a head says whether there is work, in the bytes that it already had.
- A command removes as many expired entries as it sets deadlines, up to 16,384.
- `HGETALL`, `HKEYS`, `HRANDFIELD` and `COPY` load no long value of a field that is gone.
- A hash that is being loaded in parts is marked, since tidying it would fail its restore. The mark is an entry, so 65813d0e refuses to adopt such a hash, and never misreads it.

Segments that 65813d0e wrote have no such time. Their hashes are tidied once they are used or cleaned, or when the pool fills. Reading every segment after each takeover would have cost far more.

**Tests.** The drill `unread-fields`, which fails with `S49` sabotaged. `fields_that_are_gone_are_neither_loaded_nor_kept` and its two neighbours in `crates/conformance/tests/hashes.rs`.

**Cost.** An idle hash is written again when its fields expire. Just after millions of short fields expire together, listing their hash is still over the budget until most are removed.
