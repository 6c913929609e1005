# B158: a half-close that comes with a flush stops it part-way

- **Status.** Fixed. It is new since 0.3.0, which deleted every key in 3 runs of 3.
- **Found by** sending commands as `nc -N` does, on this release and on 0.3.0.
- **Shows as** `ERR the flush stopped part-way` after 100 ms, with no fault, for `echo FLUSHALL | nc -N`. About 80,000 of 100,000 keys were left, in 3 runs of 3. A `SET` behind it ran.
  One of the errors ended in "nothing was changed", though a fifth of the keys had gone.
- **Promise.** "A client may close its sending half along with its requests" (`docs/clients.md`). `docs/commands.md` says that a flush "stops if its client hangs up",
  but `CHANGELOG.md` has no step for it: its only one is for a client that was idle for 150 ms.
- **Cause.** `flush_all` (`commands/keyspace.rs`) trusts a hang-up for `HALF_CLOSE` only. Unlike other writes, it does not ask `has_closed_early`.
- **Fix.** A flush goes on if its client `has_closed_early`, as other writes do. Its error no longer repeats the "nothing was changed" of its last step.
- **Cost.** No node can tell a half-close from a close. So a flush also runs to its end if its client closes for good within 40 ms, and can delete what that client writes meanwhile on another connection. The manual says to await a write's reply.
- **Related.** [B118](B118-half-close-is-refused.md)'s remainder needs no stall either, if waits at barriers add up to 150 ms. Of 20,000 half-closed pairs of `TIME` and `SET`, 106 `SET`s were answered `OK`.
  0.3.0 applied all. The upgrade's steps do not name that.
- **Tests.** `serving::scanning::a_long_flush_runs_to_its_end_if_a_half_close_came_with_it`, which fails without the fix, and a unit test of the error.
