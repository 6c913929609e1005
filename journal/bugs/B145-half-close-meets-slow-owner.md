# B145: a write with a prompt half-close is refused if its owner takes 100 ms to ask for it again

- **Status.** Fixed. It was a regression from 0.3.0, and a third way to [B118](B118-half-close-is-refused.md).
- **Found by** reading which guards use the time of a hang-up, and pausing an owner for 0.12 s.
- **Shows as** `TRYAGAIN the slot is changing owner` for 8 of 8 `SET`s on an any-key port, each sent with a half-close on a new connection. No slot moved. 0.3.0 applies them all, as does this release with no half-close.
  By the code, a busy owner or a slow link does the same.
- **Promise.** "A client may close its sending half within 100 ms of its first request" (`docs/clients.md`).
- **Cause.** The owner asks again for the first write on a quiet channel. `is_fresh` in `routing/stalls.rs` allows that for 100 ms from the request, and does not ask when the hang-up came, as `has_closed_early` does.
  By the code, reads that were dropped behind the write are refused too, and `flush_all` stops a half-closed flush after 100 ms.
- **Fix.** When the owner asks again, a client that half-closed promptly has its requests sent. Such a client could give up unseen, so an old write keeps the time at which it first left, and is refused if its key [has been written since](../late-writes.md#with-no-silence).
- **Not changed.** A half-closed request that waits 100 ms for a move or a takeover is refused, and a half-closed flush stops after 100 ms. Nothing could guard those.
- **Test.** `given_up::late::a_half_closed_write_outlasts_a_slow_owner_unless_its_key_is_written_meanwhile`.
