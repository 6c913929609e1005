# B1081: a clock that is behind while no archiver listens makes a rewind keep a bad write

- **Status.** Fixed, but for the case below. The fix of [B926](B926-early-dates-outlive-their-owner.md) had caused it, and it was never released.
- **Found by** an attempt to break the fixes.
- **Shows as** a rewind that exits 0, and leaves a write from 4 s after its second. The cluster's one clock was a minute behind for 2 s, while the archiver was away.
- **Cause.** A batch far below the floor was taken for one that was slow to be saved, and was filed under the floor. In 0.5.0 the owner took the clock's return for a pause, and withheld that batch's second.
- **Fix.** Such a batch has no time, unless this archiver was told its partition's time within the last 3 s.
- **What remains,** by the code. If the cluster's time goes back and returns between two of an archiver's questions, a write of that moment is dated up to 3 s early. To be exact, an owner must tell no time that is later than its oldest batch in flight. Then no sound batch is below the floor.
- **Test.** `a_batch_from_a_clock_that_went_back_unheard_has_no_time`.
