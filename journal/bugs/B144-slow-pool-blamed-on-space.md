# B144: an almost empty pool tells its operator to add memory nodes

- **Status.** Partly fixed.
- **Found by** a load that saturated links of 400 Mbit/s: 64 clients, each with two values of 1 MB under way, on three nodes of 1 GiB that held 100 MB.
- **Showed as** `TRYAGAIN timed out waiting for the cleaner to make room; if this lasts, add two memory nodes`, for one write in twenty.
- **Cause.** A claim of segments is a read and a CAS on the link that carries the appends, and here those queued for seconds. Every claim that ran out of time was reported as a lack of room. The refusal itself is right: the load was beyond the links.
- **Fix.** `Space::explain` blames space only if some usable member is tight or has run out. Otherwise the reply says that the memory nodes have room but answer slowly. Waits for an index's room go the same way.
- **Test.** `a_claim_that_runs_out_of_time_blames_space_only_if_that_is_short`.
- **What remains.** With 96 clients, 5 of 768 writes still got the old words, all in the load's first 3 s. The script `slow_pool_blames_space` showed it in 2 runs of 5, beside refusals that name a checkpoint. It is not traced. The likely way is a batch that times out on its tail's length, which counts as a
  [shortage](B130-puts-hold-up-deletes.md): `refuse_overdue_puts` then falls back on `NO_ROOM` if the last obstacle has been forgotten. Keeping the error along with `shortage_tick` would mend that.

## A like lead

With syncs of 150 ms and one memory node paused, 7 of 5,200 `SET`s got `TRYAGAIN` after 2 s, all within 4 s of the pause, and each named the paused node. No wait was over 2.4 s.
Moving a log to another pair takes several syncs in turn, so that is within the promises.
