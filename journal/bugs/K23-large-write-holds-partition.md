Status: open. No fix was built.

# K23: a large write holds its partition's other writes

- **Showed as** a small `SET` waiting for as long as 60 MB take to reach two copies.
- **Cause.** A partition has one log, a batch is saved only with all before it (C6), and one batch is in flight at a time.
- **What a fix needs.** The large batch must go to segments of its own while the log goes on, and be linked afterwards. But a batch is laid out from the log's present cursor, its first
  records and its footers depend on what is in the open segment, and any cut meanwhile moves the log to another pair. So it needs a second kind of append, with its own rules for cuts (C7),
  for freeing (C11) and for space (S10). Cutting the batch into pieces does not help, since other batches cannot lie between them.
- **Test.** `tests/known-bugs/run BINARY K23` (`large_write_holds_partition`).
- **With hidden keys,** the values could be written ahead as pages, in ordinary small batches, and only their heads committed together. That needs no new append. But every reader of a string would have to know of heads,
  a crash would leave pages that no mark names, and requests of many small keys would gain nothing. It was not built.
