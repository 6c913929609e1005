# B1113: after a clock was ahead, the followers claim writes that they lack

- **Status.** Fixed. It was the rest of B911.
- **Found by** an attempt to break the fixes of the standby.
- **Shows as** a promotion that never ends, a lag of 0 with the archiver dead, and `changes --until now` that exits 0 with no lines.
- **Cause.** They went by the coverage's end, which stays at the future second.
- **Fix.** They claim only the last second that is covered. `--until now` ends by the archiver's sweeps, in the feed too.
- **Cost.** `changes --until now` takes a second or two longer.
- **Test.** The script `promotion_after_a_clock_step`.
