# B914: a planned failover loses the last writes if the standby's clocks are behind

- **Status.** Fixed by H47. It is as old as the standby.
- **Found by** outside testing of suspected losses.
- **Shows as** `--promote` that exits 0 at once, and lacks the writes of the last seconds.
- **Cause.** It ended once the archive's seconds had reached the standby's clock.
  Reading the code showed a second way: a long round or a pause counted towards the archive's 5 s of silence, with no look at the archive afterwards.
- **Fix.** It ends at a commit that is known, by the order of events, to have been read from the logs after the command began. Silence counts only by a look that began after it, and is reported. With `--until now` it is an error. See [the design](../promotion.md).
- **Cost.** A planned promotion waits for a few more commits.
- **Test.** The guard `slow_standby_promotes_early`.
