# B1110: `--promote --until` leaves a delay that nobody asked for

- **Status.** Fixed. It came with B913's fix, and was in no release.
- **Found by** an attempt to break the fixes of the standby.
- **Shows as** a later failover that exits 0 without the last 22 s, after a drill that had gone back so far.
- **Cause.** The target's age was stored as the delay, to hold back the next writer if the promotion died. Nothing lowered it.
- **Fix.** A promotion never changes the delay.
- **Cost.** After an interrupted promotion, a unit that is started goes by its own delay.
- **Test.** `a_promotion_takes_nothing_that_has_become_due_since_its_target_was_fixed`.
