Status: open. Every close showed it, also on 0.3.0, and the flush showed in 2 runs of 2. The controls passed.

# B102: a node ignores TLS's `close_notify`

- **Found by** running redis-py 8.2.1's asyncio client over TLS.
- **Showed as** `aclose()` taking 5 s and raising `TimeoutError`, with no fault. With Valkey it takes under 5 ms. And a `FLUSHALL` whose client had timed out and closed went on, and deleted 404 and 415 of 500 keys that were set afterwards.
- **Promise.** A flush "stops if its client hangs up" (`docs/commands.md`), and an acknowledged put is saved.
- **Cause.** asyncio sends `close_notify`, and keeps the socket open until the other side answers. `Session::decrypt` (`tls/src/session.rs`) takes that end for "nothing yet", and `has_hung_up` knows only of the socket's end.
  So every other guard that relies on a hang-up, as in [B3](B03-woken-node-replays.md), is blind to such a client too.
- **Suggested fix.** Report the end from `read` once rustls says `peer_has_closed`, and count it as a hang-up, also while the connection's input is not being read.
- **Test.** `tests/known-bugs/run BINARY B102` (`tls_goodbye_ignored`).
