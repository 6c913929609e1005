# B1119: a promotion with a delay keeps undated writes

- **Status.** Fixed. It was the rest of B913.
- **Found by** an attempt to break the fixes of the standby.
- **Shows as** `--promote --delay 6s` that exits 0 with a write of a second ago, while the first cluster's time is in doubt.
- **Cause.** A standby that was past its last permitted commit was accepted if the archive's seconds had ended before the target. Those stand still for undated batches.
- **Fix.** It is always refused.
- **Cost.** Long after a region's loss, `--promote --delay` is refused on a standby that has no delay. With no time it succeeds.
- **Test.** The script `promotion_takes_undated_writes`.
