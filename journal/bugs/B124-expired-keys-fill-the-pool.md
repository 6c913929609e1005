# B124: expired keys are deleted more slowly than they are written, and fill the pool

- **Status.** Open. It shows on 0.3.0 too.
- **Found by** reading the search for expired keys, and then a steady load of new keys with short lifetimes. No fault is needed.
- **Shows as** `OOM` or `TRYAGAIN` for puts after 17 s, with a tenth of the pool's room live: 1,500 keys of 20 KB a second, each lasting 1 s, and 16,600 stored.
  Three times of three. A client that deletes the same keys itself gets no error. The lifetime does not matter, only the rate.

  | Values, with 64 KiB segments and one thread | Written a second | Deleted a second |
  |---|---|---|
  | 20 KB | 2,000 | 280 |
  | 1 KB | 20,000 | 10,000 |
  | 1 KB, syncs of 2 ms | 20,000 | 4,000 to 7,000 |

- **Promise.** Keys expire even if nobody reads them, and data fits if twice its size is 80% of the memory nodes.
- **Cause.** `keep_expiring` in `crates/store/src/expiry.rs` takes one segment at a time for the whole worker, and waits for its tombstones to be synced. If the segment gave under
  8 keys, which is always so for values over an eighth of a segment, it also sleeps 5 ms. Writes have no such limit. The cleaner counts expired values as live, and copies them,
  and nothing hurries the search when space is short.
- **Suggested fix.** Review many segments at once, across partitions, in step with the number that are overdue. Judge a review meagre by bytes too. Do not call the pool full while reviews are overdue.
- **Script.** `expired_keys_fill_pool`.
