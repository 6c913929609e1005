# B9: `add-memory` gave out an existing member's number

**Found by** running the operator's tools on real processes, with an old disk on keeper 0 and slow other keepers.

**How it showed.** The new node displaced member 3.

**Cause.** One directory decided, and with two copies an old disk is not refused.

**Fix.** The number is [decided by a quorum](../order-of-changes.md), whose directories are merged first. With one copy the first keeper still decides, since
its old disks are refused.

**Cost.** A few more round trips. Memory node 0 need no longer be up.

**A second case.** A node that had missed the addition and an old disk were still a quorum, if every member that knew was down or slow. The drill `forgetful-voters` gave out one number twice.
Now a ballot names the boot in which it last caught up, and a quorum is two such deciders, or all three (C19). A worker catches a restarted member up within a second, from a quorum.

| Option | Verdict |
|---|---|
| Always ask all three | No change of members with a zone down. |
| Go by the first partition's trusted seats | They say nothing of the directory. |
| Catch up only in a command's turn | After a rolling restart, the first loss would find no voter. |

The price: a decider that restarts while another is down has no vote until that one is back or declared lost.

**Test.** `an_old_keeper_gives_out_no_number_twice` in the pool's tests, and the drill with the sabotage `C19`.
