Status: open. It showed in 4 runs of 4 on `8dd6fd5`.

# B104: `repair --lost` gives up the only good disk, though a read would show that

- **Found by** combining the operator's commands with snapshots of disks, on real processes.
- **Steps.** Cut a cluster's power. Start one memory node on a snapshot, and leave a second down. Run `repair --lost` for the second, as the manual advises for keys that wait. Then bring it back.
- **Showed as** the declaration passing, and a quarter of the keys or more being "damaged". In one run 166 more were stale, also after the disk had been taken back with `accept-loss`.
  With compute nodes that lived through it, the command is refused. Without the command, no key is lost.
- **Promise.** "A disk is given up only if every partition can do without it" (C13). An old disk beside a lost one is outside the four promises.
- **Cause.** In `copies/survey.rs`, a member is in doubt only if its seat does not name it. One that has restarted, and whose copies nobody has checked, is not, so `refuse_other_losses` reads nothing.
- **Suggested fix.** Read everything without the member whenever a partner has restarted since its copies were checked. That finds a missing manifest or segment.
  It cannot find a lost tail of the log ([K6](K06-rollbacks-that-nobody-saw.md)): with 40 later writes, 21 were stale and `check` passed. So also name the restarted node in a warning.
- **Test.** `tests/known-bugs/run BINARY B104` (`lost_beside_an_old_disk`).
