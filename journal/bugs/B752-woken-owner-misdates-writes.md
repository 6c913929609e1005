# B752: a woken owner dates writes too early, so a rewind keeps them

- **Status.** Fixed. The fix below left [B926](B926-early-dates-outlive-their-owner.md), whose fix has replaced it. It is as old as the archive.
- **Found by** looking for other uses of a clock that has stood still, after [B750](B750-woken-front-meets-new-owner.md).
- **Shows as** a rewind that exits 0, and keeps 32 of 32 writes that were sent 2 s after its time. The only compute node was paused for 5 s with its clocks stopped, and the archiver was paused too.
  It did not show with running clocks, nor in three runs where an archiver's request was waiting at the node.
- **Promise.** A rewind has no write that was sent after its second. A delayed standby would take such a write early, too.
- **Cause.** `stage_stamp` in `store/src/history.rs` takes a time that nobody has confirmed. H6 raises it only to the last second that was covered, which is from before the pause.
  The error is at most the pause, and lasts until the next vote, within a second. In a fleet, a pause of over about 250 ms ends in a takeover, which bounds it.
- **Script.** `woken_owner_misdates_writes`.
- **Fix.** A reader's request confirms the time first, so by then its owner has found the pause. It gives no time to batches whose seconds lie in it, and a rewind to such a second is refused.
- **Test.** The last scene of the drill `stopped-clock`, with the sabotage `H25`.
- **What remains,** by the code. Only that owner knows of the pause, and the log still has the early second. To be exact, each batch would have to wait for another machine's clock while there are readers. That makes writes wait for a reader.
