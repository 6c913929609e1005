# B90: adding a memory node on a second host stops puts

- **Found by** testing the fixes for hosts and zones, on real processes.
- **Steps.** Make a pool of three memory nodes of 48 MiB on 127.0.0.1. Store 48,000 values of 1,000 bytes, and overwrite them all, which works. Run `add-memory` for a fourth of 48 MiB on 127.0.0.2, and overwrite them twice more.
- **Showed as** `OOM` for those overwrites. With the fourth node on the first host there was none (1 run).
- **Cause.** Once there are two hosts, each needs a copy of what is written, so the smaller host bounds the pool. That follows from the documented rule for capacity, but nothing warns of it.
- **Fix.** `add-memory` refuses a second host that would shrink the pool, unless the data fits in 80% of it, and names the size that would do.
- **Elsewhere (B107)**, found by testing the fix: `repair --lost N --address` took the same node. It now makes the same check.
- **Options.** Letting both copies stay on the first host until the second is large enough would acknowledge writes that one host's loss takes, in a pool that looks spread.
- **Left.** `move-memory` to a second host shrinks a pool in the same way. By then the node has moved, so a refusal would only keep it out of service.
- **Test.** `cli::copies::a_second_host_that_could_not_hold_a_copy_of_everything_is_refused`, which fails without the fix, and follows the error's advice.
