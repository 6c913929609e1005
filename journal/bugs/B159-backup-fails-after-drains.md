# B159: a backup fails if two memory nodes are drained or replaced while it reads a partition

- **Status.** Fixed. 0.3.0 shows it too. Nothing is lost, and a second backup succeeds.
- **Found by** running the operator's tools beside a slow backup, with `loads.outages`.
- **Shows as** `backup` exiting 1 on a sound pool, with `cannot read the partition of slot 15360: ERR memory node 0 (…) is refused: it has been declared lost`. It takes no fault: two drains, one at a time.
  After two disks were replaced in turn, each with a finished `repair`, the message instead suggests `accept-loss`. Three runs of three. One drain does no harm.
- **Promise.** "If it needs that space, or the keys change owner, they are read again" (`docs/backup.md`), and a node may be stopped once its drain has ended (`docs/operations.md`).
- **Cause.** A pin (`index/pins.rs`) keeps pointers to segments that no root names any more. Drains and repairs look only at roots, so they neither copy those segments nor wait for them. `read_pinned` passes the error on,
  and the tool retries only a null. By the same cause, after one drain or replacement a pin has one copy, so the backup waits for any memory node that then stops, and gives up after 60 s.
- **Fix.** When a pinned page cannot be read and the pin's checkpoint is no longer the present one, the owner drops the pin and answers null, so the partition is read again. Real damage shows in that attempt.
  Making drains wait for pins was not built: a slow backup would hold up a repair.
- **Cost.** A passing error of the pool can now use up one of a partition's 20 attempts.
- **Tests.** `data::backup::a_snapshot_begins_again_once_its_memory_nodes_have_been_drained`, which fails without the fix. The script `backup_fails_after_drains` runs the whole tool, also with `--replace`.
