# B1080: after an accepted loss, a rewind brings back keys that clients have deleted since

- **Status.** Open. It is the rest of [B909](B909-rewind-after-loss-undoes-sound-writes.md), so 0.5.0 has it too.
- **Found by** working out that fix.
- **Shows as** keys that were deleted after the archive's end, and are there again. The rewind says that it does this, and `--dry-run` lists them among the lost.
- **Cause.** A missing key looks the same whether it was lost or deleted. `restore --only-missing` has the same limit.
- **Script.** `rewind_after_loss --deletes`.
- **What a fix needs.** `accept-loss` would have to record which partitions lost something. That spares the others. In the rest, only a list of the lost keys could tell, and their names may be lost with them.
