# B529: a full pool refused `EXPIRE`, and `status` said that all was well

- **Found by** outside testing of 513b6629.
- **Showed as** `OOM` for `EXPIRE`, which is how an operator makes room without a sudden loss. Valkey takes it. `status` began with "Cluster ok", and said no more.
- **Cause.** A deadline is part of the key's record, so changing it stores the value again, and that counts as a put. `status` did not read the nodes' `pool_full`.
- **Fix.** `status` says "FULL", and has `pool_full`. A change of deadline may [borrow a quarter of the room for deletes](../one-verdict-on-space.md#deadlines-in-a-full-pool) (S182).
- **Limit.** That room is finite. Once it is used, `EXPIRE` gets `OOM` until cleaning has freed the values' old copies, which may not happen. Deadlines of hash fields are not covered.
- **Tests.** `a_full_pool_says_so_and_takes_deadlines`, and the drill `renewals-in-a-full-pool`.
  The first renewed twenty values of 20 KB, and met that limit at the 16th to 19th in 3 runs of 17. It now renews eight, which hides [B690](B690-full-pool-stops-taking-expire.md).
