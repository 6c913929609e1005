# B158: a half-close that comes with a flush stops it part-way

- **Status.** [An assumption](../assumptions.md), since its fix lost data and was undone. It is new since 0.3.0, which deleted every key in 3 runs of 3.
- **Found by** sending commands as `nc -N` does, on this release and on 0.3.0.
- **Shows as** `ERR the flush stopped part-way` after 100 ms, with no fault, for `echo FLUSHALL | nc -N`. About 80,000 of 100,000 keys were left, in 3 runs of 3. A `SET` behind it ran.
  One of the errors ended in "nothing was changed", though a fifth of the keys had gone.
- **Promise.** "A client may close its sending half along with its requests" (`docs/clients.md`). `docs/commands.md` says that a flush "stops if its client hangs up",
  but `CHANGELOG.md` has no step for it: its only one is for a client that was idle for 150 ms.
- **Cause.** `flush_all` (`commands/keyspace.rs`) trusts a hang-up for `HALF_CLOSE` only. Unlike other writes, it does not ask `has_closed_early`.
- **Tried.** The flush went on if its client `has_closed_early`, as other writes do ([the patch](../../experiments/half-closed-flush-goes-on.patch)). But no node can tell a half-close from a close without sending something,
  and a reply's first byte already says whether it succeeded. A script that sent `FLUSHALL`, closed, and wrote 2,000 keys half a second later lost 1,737 of them, and 1,685 on 0.3.0. Without the patch it lost none.
  An error is better than that.
- **Kept.** The error no longer repeats the "nothing was changed" of its last step. The changelog gives the step: end with `QUIT`.
- **Related.** [B118](B118-half-close-is-refused.md)'s remainder needs no stall either, if waits at barriers add up to 150 ms. Of 20,000 half-closed pairs of `TIME` and `SET`, 106 `SET`s were answered `OK`.
  0.3.0 applied all.
- **Tests.** `half_close_stops_flush` shows the bug, and `unawaited_flush_deletes_later` what the fix did. `serving::scanning::a_long_flush_stops_if_a_hang_up_came_with_it` keeps that out, and a unit test checks the error.
- **Since 0.5.0,** by [the order of events](../giving-up-by-order.md), such a flush stops only at a key that another has written since, or a partition that has moved.
