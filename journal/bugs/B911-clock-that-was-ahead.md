# B911: a clock that was ahead for 3 s makes rewinds delete good writes for an hour

- **Status.** Fixed by H33.
- **Found by** outside testing of the archive, at 0.5.0.
- **Shows as** a rewind to `4s ago` that deletes keys of 10 s ago, and exits 0. One machine ran the cluster, so nothing outvoted its clock.
- **Cause.** H6 raises each batch to the floor, which never falls. By the code, a leap of more than `--keep` also deleted all history.
- **Fix.** Seconds that the time shows twice become a hole, in `archive/src/dating.rs`. A rewind refuses what no archiver has yet judged. Deletions follow the archive's time at twice the real speed at most.
- **Cost.** Nothing is covered until the time has passed the floor again, or a new archive is begun. After an archiver's absence, old history goes later.
- **What remains.** An archiver that starts after another has archived the leap, and while the clock is still ahead, deletes by that clock.
- **Tests.** Three scenes in `archive/src/tests/scenes.rs`, `a_leap_of_the_time_is_followed_slowly`, and the guard `clock_goes_back`. [The design](../rewinds-that-know.md) has the options.
