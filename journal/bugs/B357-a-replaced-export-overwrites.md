# B357: an export that had been replaced woke, and overwrote applications' writes

- **Found by** outside testing of the operator's tools.
- **Showed as** 200 acknowledged writes at the destination undone, by an export that had been frozen for 65 s while another resumed it and cut over.
- **Cause.** The limit of a minute held only if a feed had a gap, and the second export kept the feeds going. The first also connected again after its connections had been killed.
- **Fix.** `--resume` [was dropped](../export.md#why-it-was-dropped). No release had it. The minute is now checked before each round, gap or not.
- **Tests.** `a_write_that_export_had_begun_lands_on_no_later_one`, and the slow script `busy_export_overwrites_after_pause`.
- **Cost.** After any exit, the next `--follow` needs an empty destination.

An independent check then showed that a woken export finished its round, which undid 19,999 of 20,000 writes. Confirming before each job still undid 4,087.

No check by the tool alone can do, since it may freeze just after it. So the destination decides (S86): the export fixes the keys' versions, with `WATCH` or `TENURE.VERSION`, then checks the minute, and then writes on condition of them.
A key with a deadline at the destination, watched by each transaction, would need no round trip. But it would show among the standby's keys, and rest on that clock.

**Cost.** One round trip to Valkey for each 64 keys, and to a Valkey cluster for each slot of a batch. The destination's user now needs `WATCH`, `MULTI` and `EXEC`, which an independent check found missing from the manual.

## The rest: libraries and absent keys

`WATCH` sees neither a change of libraries nor the deletion of an absent key. So both could still be undone.

- On Valkey, each transaction of `--follow` now also watches a key with a deadline, after all. Nothing else covers an absent key. It is deleted after the transaction, and only its lifetime rests on that clock. Libraries are changed in such transactions.
- On Tenure, a change of libraries or settings carries its deadline, which the node checks after it has begun to watch the catalog.

**Tests.** The guards `paused_export_lands_late`, in three forms.

**Cost.** Three more commands for each transaction, in the same round trips. A scan of the standby may show one `tenure:loading:` key for each connection, and a killed export leaves those for up to 30 s.
A destination of 65813d0e cannot check the deadline, which was [B506](B506-export-to-older-cluster.md).
