# B1111: a planned failover loses writes if the archiver lags and the standby's clocks are behind

- **Status.** Fixed. It was the rest of B914.
- **Found by** an attempt to break the fixes of the standby.
- **Shows as** exit 0 without a third of the writes.
- **Cause.** The first fix took a commit's latest second for the first cluster's present time.
- **Fix.** The promotion waits for the archiver's sweeps (H47). With an archiver of 0.5.0, which counts none, it still goes by seconds.
- **Cost.** None.
- **Test.** `an_archiver_that_works_through_a_backlog_has_not_reached_the_present_however_its_seconds_rise`.
