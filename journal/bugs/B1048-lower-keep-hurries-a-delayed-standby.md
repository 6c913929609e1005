# B1048: lowering `--keep` makes a delayed standby take writes early

- **Status.** Fixed. It is as old as the standby.
- **Found by** outside testing of the operator's tools.
- **Shows as** a standby with `--delay 40s` that has a write after 25 s, once the archiver has been restarted with `--keep 10s`.
- **Cause.** A standby whose position had been pruned was copied as of the archive's first second, as a new one is, however young that was.
- **Fix.** It stays as it is until that second is as old as its delay. If `--keep` is too short for that ever to be, it exits 1 and says so.
- **Cost.** It falls behind meanwhile, and its alert fires.
- **Test.** `a_break_that_outlasts_the_archive_empties_nothing_and_a_delay_keeps_a_bad_write_out`.
