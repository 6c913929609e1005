# B793: a handover that meets a takeover logs that the partition is damaged

**Fixed.** Found by [the second run at full size](../second-run-at-full-size.md). There was no damage.

**How it showed.** A compute node logged `a partition did not change hands`, with the duty `HandOver` and the error `partition N is damaged: too few of its seats have a root`. That came 50 times in 90 s of loading, and 4 to 30 times in each outage.
In the one that we followed, an heir had taken the partition from that live node 0.1 s before.

**Cause.** A giver visits the seats that it still holds, and one that has been deposed holds none. `gather` reports damage if no visit failed and no root was found.

**The fix.** A giver with no seat says that it was deposed.

**Test.** `a_giver_that_has_been_deposed_reports_no_damage`.
