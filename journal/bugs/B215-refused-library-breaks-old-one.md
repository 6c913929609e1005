# B215: a failed `FUNCTION LOAD REPLACE` took the old functions away

- **Found by** an outside reading of the code.
- **Showed as** "the owner's reply is malformed" for a library of 20 KB in a pool with segments of 4 KiB, after which neither library's functions ran.
- **Cause.** Each field had an `HSET` of its own, and a transaction goes on after one has failed.
- **Fix.** S63: one `HSET` sets them all, and its error is passed on.
- **Tests.** `a_library_that_is_too_large_for_the_pool_leaves_the_old_one_whole`.
- **Cost.** None.
