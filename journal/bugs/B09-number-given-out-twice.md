# B9: `add-memory` gave out an existing member's number

**Found by** running the operator's tools on real processes, with an old disk on keeper 0 and slow other keepers.

**How it showed.** The new node displaced member 3.

**Cause.** One directory decided, and with two copies an old disk is not refused.

**Fix.** The number is [decided by a quorum](../order-of-changes.md), whose directories are merged first. With one copy the first keeper still decides, since
its old disks are refused.

**Cost.** A few more round trips. Memory node 0 need no longer be up.

**Not covered.** A node that missed the addition and an old disk are a quorum, if every member that knows of it is down or slower than 0.3 s. `repair` brings every directory up to date.

**Test.** `an_old_keeper_gives_out_no_number_twice` in the pool's tests.
