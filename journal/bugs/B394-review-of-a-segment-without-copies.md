# B394: a compute node that took over a full pool could panic

- **Found by** an independent attempt to break B248's fix, and by a test that began to fail now and then. No release had it.
- **Showed as** an index out of bounds in `by_drawbacks`, soon after a restart.
- **Cause.** In a full pool every link of the log became due for a review, also a first one that has no copies.
- **Fix.** A segment without copies is never due.
- **Test.** `capacity::one_partition_alone_goes_beyond…` in `tenure-store` failed 2 times of 13 without it. No test shows it every time.
- **Cost.** None.
