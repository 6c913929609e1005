# B1114: `--promote --until` drops all of an archiver's break

- **Status.** Fixed. It came with B913's fix, and was in no release.
- **Found by** an attempt to break the fixes of the standby.
- **Shows as** exit 0 without the 24 s before its time.
- **Cause.** A promotion took whole commits, and one holds a whole backlog.
- **Fix.** If that would leave out over 2 s, it also takes the later commits' batches from before its time. No position can describe that, so every partition counts as uncopied until it is promoted.
- **Cost.** If it is interrupted just then, the next run copies everything again.
- **Test.** `a_promotion_takes_the_part_of_a_commit_that_is_before_its_time`.
