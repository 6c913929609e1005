# B540: after an accepted loss, a repeated write ran twice

- **Found by** the author of [B330](B330-damaged-receipt-runs-twice.md)'s fix, by reading.
- **Showed:** An `INCRBY` was saved, and its gateway was paused before the answer came. Its receipt rotted, `accept-loss` ran, and the gateway woke within a minute. The key got both increments.
- **Cause:** `accept-loss` forgets an unreadable sheet of receipts, or leaves an older version of it. An owner sees no damage, so S160 does not apply.
- **Fix:** S168. A repeat without a receipt gets `UNKNOWN` if it was first sent before the pool's generation, which is the time of the last accepted loss. Nothing that is stored or sent has changed.
- **Tests:** `a_write_whose_receipt_an_accepted_loss_took_does_not_run_again`, and the guard `loss_forgets_receipt`. The simulator has no drill for it.
  In 14 of 50 runs the guard's receipt was still there, so a pass proves less than the first test's.
- **Left:** It goes by the clock of the machine that runs `accept-loss`, which is now [an assumption](../../docs/promises.md#about-disks-and-machines). The generation is raised and posted before any partition is mended, and an owner also reads it whenever it links to a member. But no rule makes an owner that kept its links read it before a repeat.

These would need no clock, and were judged on paper:

| Option | Why not |
|---|---|
| S160's doubt, in every partition that was mended | After the loss of disks that is nearly all. For the rest of the pool's life, each failed node would give `UNKNOWN` for its unsaved writes. |
| A repeat carries the generation that its sender first knew | Exact, but it changes the messages between nodes, and the tools' too. |
