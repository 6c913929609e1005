# B920: a bridge was laid over a log that had lost earlier writes

- **Status.** Fixed, by C82. It came with bridges, in 0.5.0.
- **Found by** outside testing of the operator's tools, and of the storage core.
- **Showed as** a hash with another field's value, or one that gave only errors, after two old disks and `accept-loss`. No tool mended it.
- **Cause.** A bridge has only the heads and pages that its own batches changed. Heirs laid it over whatever log they found. The salvage appended it after it had judged the collections, and `check` ignored it.
- **Fix.** Each entry says where the log stood when its bridge opened, and `FoundBridge::over` gives up the writes only for a log that reaches that place. Heirs and checks call it, and the salvage now acts as an heir before it judges anything.
- **Not chosen.** Keeping a bridge's plain values over a gap would split transactions. Judging collections twice, before and after the append, misses a stale page whose structure is sound (S82).
- **Cost.** Eight bytes of an entry that were padding, so 0.5.0 reads it and no level is needed. A bridge that a node of 0.5.0 left does not say where it opened, and is taken on trust.
- **Tests.** The drill `bridge-over-a-gap`, which catches the sabotage `C82`, and the guard `accepted_loss_revives_half_a_hash`.
