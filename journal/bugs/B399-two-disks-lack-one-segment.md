# B399: a test of an old and an empty disk failed on starved cores

- **Found by** `an_old_disk_and_an_empty_one_that_lack_different_data_are_repaired`, once, on a heavily overloaded machine.
- **Showed as** a `repair` that refused, and changed nothing, since a segment on nodes 1 and 2 had no valid claim on either.
- **Cause.** The test was wrong. All three nodes are up twice after its snapshot. An owner can then begin a segment on those two, so both disks lack it and the refusal is right. Writing in that window gives the same refusal every time.
- **Fix.** The windows cannot be closed, since each node must catch up before the next fault: a form that kept node 2 cut off timed out in 8 runs of 24.
  So that refusal is now followed through: the disk comes back, and every key must be there. The set-up is then made anew, three times at most, until the disks lack different data.
- **Tests.** That one, and `an_old_disk_and_an_empty_one_that_lack_the_same_data_wait_for_the_disk_that_has_it`.
