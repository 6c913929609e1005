# B402: in a full pool, writes with long replies stall others' deletes

- **Found by** an independent attempt to break B201's fix, which caused it.
- **Showed as** `TRYAGAIN` for a plain `DEL` after up to 5.1 s, beside transactions that read 200 KB and deleted a small key. The pool recovers afterwards.
- **One cause.** Any reply could try the reserve, even if its write freed almost nothing.
- **Tried and failed.** By S112, a reply borrows only what its write replaces, and one sheet more. `a_full_pool_saves_a_long_reply_only_for_a_write_that_frees_as_much` shows that, but the deletes are still refused.
  Counting such a reply as a put in any pool changed nothing either. Why they wait for the cleaner was not traced.
- **Test.** `long_replies_delay_deletes`, which is expected to fail.
