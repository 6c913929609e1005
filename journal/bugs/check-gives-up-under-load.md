# `check` gave up on a partition that was being overwritten fast

- **Found by** the audit's test of late frees, once it ran with two copies. It had only ever run with one.
- **Showed as** `timed out waiting for a partition to stay still`, in one of its first two runs.
- **Cause.** An attempt is void if a cycle frees something that it has yet to read. Two copies make it twice as long, a copy that looks bad needs a second, and there were only eight.
- **Fix.** It goes on for a minute as well. A large partition, whose attempts are long, still gets eight.
- **Test.** `audit::frees::a_free_that_arrives_late_harms_nothing`, unchanged, which shows it only now and then.
