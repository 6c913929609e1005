# B909: after an accepted loss, a rewind takes back the writes that survived

- **Status.** Fixed by H36.
- **Found by** outside testing of suspected losses, at 0.5.0.
- **Shows as** 74 lost keys that return, and 283 later writes that are gone, with exit 0. The undo that it printed was refused.
- **Cause.** Every cursor of the old generation is refused. The rewind took that for a gap in each partition, and so rewrote every matching key (H10).
- **Fix.** It compares each present key with the archive's last state, by the table in `archive/src/fate.rs`. It says that only a new archive can undo it.
- **Cost.** It reads every key. A key that the loss has set back to an older value is named, and no longer replaced: nothing tells it from a later write.
- **What remains.** A key that a client has deleted since the archive's end looks lost, and comes back, as with `restore --only-missing` ([B1080](B1080-rewind-after-loss-revives-deleted-keys.md)).
- **Tests.** `after_a_loss_keys_are_compared_with_what_the_archive_has_seen`, and the guard `rewind_after_loss`. [The design](../rewinds-that-know.md) has the options.
