# B158: a half-close that comes with a flush stops it part-way

- **Status.** Open. It is new since 0.3.0, which deleted every key in 3 runs of 3.
- **Found by** sending commands as `nc -N` does, on this release and on 0.3.0.
- **Shows as** `ERR the flush stopped part-way` after 100 ms, with no fault, for `echo FLUSHALL | nc -N`. About 80,000 of 100,000 keys were left, in 3 runs of 3. A `SET` behind it ran.
  One of the errors ended in "nothing was changed", though a fifth of the keys had gone.
- **Promise.** "A client may close its sending half along with its requests" (`docs/clients.md`). `docs/commands.md` says that a flush "stops if its client hangs up",
  but `CHANGELOG.md` has no step for it: its only one is for a client that was idle for 150 ms.
- **Cause.** `flush_all` (`commands/keyspace.rs`) trusts a hang-up for `HALF_CLOSE` only. Unlike other writes, it does not ask `has_closed_early`.
- **Suggested fix.** Let `is_given_up` spare a client that `has_closed_early`. If a flush must stop even so, say in the upgrade's steps that it needs `QUIT` in place of a half-close.
- **Related.** [B118](B118-half-close-is-refused.md)'s remainder needs no stall either, if waits at barriers add up to 150 ms. Of 20,000 half-closed pairs of `TIME` and `SET`, 106 `SET`s were answered `OK`.
  0.3.0 applied all. The upgrade's steps do not name that.
- **Test.** `tests/known-bugs/run BINARY B158` (`half_close_stops_flush`).
