# B932: `check` did not count the copies of bridged writes

- **Status.** Fixed, by C83.
- **Found by** outside testing of the storage core.
- **Showed as** `check` exiting 0 on a stopped pool, while acknowledged writes were in one side log only. It passed over a damaged side log too, and `repair` left that in use.
- **Cause.** It read the side logs as an heir does, which needs only one.
- **Fix.** It reads all three. A damaged one is a bad copy. A batch that only one has counts as having one copy, unless both other seats are trusted, and so never took it. A repair replaces every side log.
- **Cost.** After a crash with a bridge open, and a restart of a seat, `check` may exit 1 for a batch that was never acknowledged. A compute node's start ends that.
- **Tests.** The drills `left-bridge` and `rotten-side-log`, which catch the sabotages `C83` and `C83.repair`.
