# B971: a rewind cannot undo a deploy that filled the pool

- **Status.** Fixed.
- **Found by** outside testing of the archive, at 0.5.0.
- **Shows as** ten runs that exit 1 with `OOM`, though the rewind would delete three quarters of all keys.
- **Cause.** It deleted and loaded batch by batch, and stopped at the first `OOM`.
- **Fix.** All deletes come first. A load that gets `OOM` is sent again, until none has succeeded for 30 s.
- **Cost.** The plan is read twice. A rewind that cannot fit fails 30 s later.
- **Test.** The script `rewind_of_a_full_pool`.
