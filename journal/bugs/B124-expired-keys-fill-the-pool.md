# B124: expired keys are deleted more slowly than they are written, and fill the pool

- **Found by** reading the search for expired keys, and then a steady load of new keys with short lifetimes. No fault is needed, and 0.3.0 has it too.
- **Shows as** `OOM` or `TRYAGAIN` for puts after 17 s, with a tenth of the pool's room live: 1,500 keys of 20 KB a second, each lasting 1 s, and 16,600 stored.
  Three times of three. A client that deletes the same keys itself gets no error. The lifetime does not matter, only the rate.

  | Values, with 64 KiB segments and one thread | Written a second | Deleted a second |
  |---|---|---|
  | 20 KB | 2,000 | 280 |
  | 1 KB | 20,000 | 10,000 |
  | 1 KB, syncs of 2 ms | 20,000 | 4,000 to 7,000 |

- **Promise.** Keys expire even if nobody reads them, and data fits if twice its size is 80% of the memory nodes.
- **Cause.** `keep_expiring` in `crates/store/src/expiry.rs` took one segment at a time for the whole worker, and waited for its tombstones to be synced. If the segment gave under
  8 keys, which is always so for values over an eighth of a segment, it also slept 5 ms. Writes have no such limit.
- **Fix.** While a review is over 0.5 s late, the search doubles how many segments it reads at once, up to 8 MiB. Deletions pay for reads, by keys or by bytes, and only unpaid reads cost the 5 ms.
  So a search that is on time, or finds little, runs as before.
- **Measured,** with closed loops of 50 connections and lifetimes of 1 s, on one thread of a busy machine: 75,000 puts a second of 100 B, 48,000 of 1 KB and 1,900 of 100 KB. The stored keys stayed under three seconds' worth, and no put was refused.
- **Cost.** A search that is behind takes more of the thread and of the links, up to 4,096 deletions at a time.

| Not chosen | Why |
|---|---|
| Always read many at once | Every round would be a burst of deletions, for clients to wait behind. |
| Let the cleaner drop expired values | S11 needs the deletion in the log. |
| No pacing while space is tight | A well-filled pool is always tight, and keys that are renewed make most reads useless. |

**Test.** `large_values_expire_as_fast_as_they_were_written`, in the store's tests, took 15.7 s without the fix where 4 s are allowed. The script `expired_keys_fill_pool` passes.
