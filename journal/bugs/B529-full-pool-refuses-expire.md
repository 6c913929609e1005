# B529: a full pool refused `EXPIRE`, and `status` said that all was well

- **Found by** outside testing of 513b6629.
- **Showed as** `OOM` for `EXPIRE`, which is how an operator makes room without a sudden loss. Valkey takes it. `status` began with "Cluster ok", and nothing else.
- **Cause.** A deadline is part of the key's record, so changing it stores the value again, and that counted as a put. `status` did not read the nodes' `pool_full`.
- **Fix.** S182: [renewals borrow from the reserve](../one-verdict-on-space.md#deadlines-in-a-full-pool-s182), down to half of the room for deletes. `status` says "FULL", and has `pool_full`.
- **Tests.** `a_full_pool_says_so_and_takes_deadlines`, and the drill `renewals-in-a-full-pool`, which fails if renewals may borrow as much as deletes.
- **Left.** Once that half is used up, `EXPIRE` gets `OOM` until cleaning or expiry has repaid it. So does a value that is larger than the half. `HEXPIRE` is still a put.
