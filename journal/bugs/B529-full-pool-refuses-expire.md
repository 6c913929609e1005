# B529: a full pool refuses `EXPIRE`, and `status` said that all was well

- **Found by** outside testing of 513b6629.
- **Showed as** `OOM` for `EXPIRE`, which is how an operator makes room without a sudden loss. Valkey takes it. `status` began with "Cluster ok", and said no more.
- **Cause.** A deadline is part of the key's record, so changing it stores the value again, and that counts as a put. `status` did not read the nodes' `pool_full`.
- **Fix, in part.** `status` says "FULL", and has `pool_full`. The test is `a_full_pool_says_so_in_status`.
- **Left.** `EXPIRE` is still refused. [Letting it borrow half of the room for deletes](../one-verdict-on-space.md#deadlines-in-a-full-pool) made deletes fail once a member was down.
