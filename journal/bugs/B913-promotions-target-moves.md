# B913: a promotion's target moves with the clock

- **Status.** Fixed by H46. It is as old as the standby.
- **Found by** outside testing of the standby, and by trying other stores' reported troubles.
- **Shows as** a promoted cluster with the bad write that its delay was to keep out. The standby had been stopped for longer than its delay, or the promotion's copy took longer than its margin.
- **Cause.** `Copier::is_due` read the present time for each commit, in a promotion too.
- **Fix.** A promotion ends at one commit, which is chosen before anything is written. With no time given, a delayed standby stays where it is. A time is printed as an `--until`, and kept in the cluster, so that the same words cannot mean a later one. A standby that is past it is refused.
- **Cost.** `--promote --delay` is refused where it used to exit 0 with later writes.
- **Test.** `a_promotion_takes_nothing_that_has_become_due_since_its_target_was_fixed`.
