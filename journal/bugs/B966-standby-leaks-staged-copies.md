# B966: the standby fills its pool with hidden copies, and cannot be promoted

- **Status.** Fixed by H49. It is as old as the standby.
- **Found by** outside testing of the standby.
- **Shows as** a standby of three keys that answers `OOM` after half a minute, to `--promote` too.
- **Cause.** A request that got `DIFFERS` left its staging keys for an hour, and the next try made new ones. The state was an ordinary put, which a full pool refuses.
- **Fix.** The staging keys of a request that fails are deleted. They are numbered within their slot, so the next writer replaces those of one that was killed. A full pool takes the standby's own keys as it does deletes.
- **Cost.** What a killed writer had staged can still wait for an hour, if its successor stages less in that slot. That is once for each kill.
- **Test.** `a_request_that_fails_leaves_no_hidden_copy_and_a_full_standby_can_be_promoted`.
