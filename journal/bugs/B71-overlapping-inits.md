# B71 (K22): overlapping runs of `init` left a disk to be emptied by hand, and `tenure.env` broke `bench`

- **Found by** reading the code and then racing two runs; and by running every command with the variables of the systemd deployment.
- **Cause of the first.** Disks are claimed in the order of their identities, so the first shared disk decides the winner. The loser kept those that it had claimed before.
- **Fix.** When a claim meets another pool, the run gives back the disks that it found blank. It leaves those of an earlier run, which may have been formatted.
- **Cause of the second.** A variable counted as a typed flag, so `TENURE_CACHE` conflicted with `--address`. `TENURE_PASSWORD_FILE` in turn demanded `--address`.
- **Fix.** `bench` ignores the variables of the way in which it is not being run.
- **Tests.** `init::of_two_runs_whose_lists_overlap_one_wins_and_the_other_leaves_its_nodes_empty` and `cli::flags::bench_ignores_the_variables_that_are_set_for_nodes_but_not_such_flags`. Both fail without the fixes.
