# B41: a drain that could not fit stopped puts

**Found by** running the operator's tools on real processes, on four nodes that were 76% full.

**How it showed.** A warning, and then `OOM` with no way back.

**Cause.** The command counted used segments, which include garbage, and so could only warn.

**Fix.** It counts live bytes, as `migrate` does, and refuses if two copies would fill over 85% of the nodes that stay.

With no limit, on four nodes of 32 MiB, a drain to about 88% ended in 0.8 s, and those to about 92% and 96% stalled and refused puts (one run each).

**Cost.** A few drains that would just fit are refused, the test's among them. It reads every manifest and log first, and the index pages if the answer is close.

**Cancelling.** Puts can still fill the pool during a drain, so `repair --cancel` returns the node to service. Its entry counts such returns, and that outranks every stage but a loss. Its seats move back.
Keeping them where they had gone was simpler, but a member that has departed is never dealt seats again, so a pool of four could not have replaced a later loss. A command that has found the node empty removes it only if
nothing has departed or returned since. After a later loss, a cancellation is refused if it would want two of a partition's seats elsewhere at once.

**Test.** `changes::a_drain_that_cannot_fit_is_refused`, which also drains once keys have been deleted, and the drill `abandoned-drain`.
