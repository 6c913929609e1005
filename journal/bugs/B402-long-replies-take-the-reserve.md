# B402: in a full pool, writes with long replies stall others' deletes

- **Found by** an independent attempt to break B201's fix, which caused it.
- **Showed as** `TRYAGAIN` for a plain `DEL` after up to 5.1 s, beside transactions that read 200 KB and deleted a small key. The pool recovers afterwards.
- **One cause.** Any reply could try the reserve, even if its write freed almost nothing.
- **The other.** S112 made such a reply count as a put. But a batch counted as one of puts only if a key got a value, so it borrowed all the same. The tombstones of earlier replies then had no room.
- **Fix.** A reply for the annex counts as such a value. After the batch has failed, plain deletes go first (S129).
- **Tests.** `a_long_reply_gets_none_of_the_reserve_from_an_owner_that_has_yet_to_find_the_pool_full`, not yet seen to fail without the fix, and `long_replies_delay_deletes`, which was.
- **Cost.** In a full pool, such a write gets `OOM`.
