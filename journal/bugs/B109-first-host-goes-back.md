# B109: a grown pool served its first host's snapshot

- **Found by** testing the fix of [B89](B89-grown-pool-keeps-seats-on-one-host.md) on real processes.
- **Showed as** every key reading stale, with `repair` and `check` content. The first host's three disks had gone back to before the pool grew, while two other hosts held two seats and a copy of everything.
- **Cause.** The old root named three seats on the first host, and all three answered, which is enough by C3. The search stopped before the slower seats that the directory wants had answered.
- **Fix.** A root that is chosen without a trusted majority counts only once every seat that the search began with has been seen.
- **A wrong guess** was to do that only in the first read. The round of promises followed the old root in the same way.
- **Costs.** After two of a partition's nodes have restarted, it also waits for a node that its seat has yet to move to.
- **Left.** A compute node whose `--pool` names only the first host cannot know of the others. That is K6.
- **Test.** `cli::copies::a_first_host_that_goes_back_to_before_the_pool_grew_is_not_believed`, which fails without the fix.
