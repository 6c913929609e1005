# B118: a write with a half-close is refused, though its connection had no silence

- **Status.** The first way is fixed. The fix of the second lost writes ([B495](B495-write-behind-a-slow-command-lands-late.md)), and was taken back with its test.
- **Found by** sending commands as `nc -N` does, on this release and on 0.3.0.
- **Shows as** `TRYAGAIN the slot is changing owner` for 10 of 20 `SET`s, on a healthy, quiet cluster's any-key port, and for 72 of a pipeline of 100. Each came at once on a new connection.
  A client that closes without reading loses 10 of 20 with no sign. 0.3.0 applies them all, as does this release with no half-close.
- **Promise.** Only a write "that follows 150 ms of silence on its connection" is refused for a hang-up (`docs/clients.md`, `CHANGELOG.md`).
- **Cause,** by the code. The owner returns the first write after a silence on its *channel*. The sender holds it, and `reason_to_give_up` (`routing/stalls.rs`) refuses it at once, because the client has hung up and the partition is not expected here.
  Nothing is sent again, so the next write passes as the one that "has come back".
- **A second way.** `late::holds` measures silence from the last request that was *taken*. If the node itself takes none for 150 ms, as when the pool stalls for 0.2 s, all but the first 1,024 writes of a half-closed pipeline are refused. 0.3.0 applies them.
- **Fix** of the first way. A returned write is sent again if it was taken under 100 ms ago and its owner is alive, which is sooner than a client may time out.
- **Test.** `serving::given_up::a_client_that_closes_its_half_at_once_has_its_write_forwarded_on_a_quiet_channel`, which fails without the fix.
- **Fix** of the second way. The host notes when a hang-up comes. One that came within 40 ms of its pipeline's first request is no time-out, so no later stall counts as a silence.
- **Cost.** A client that gives up within 40 ms, which the manual forbids, is taken for one that half-closes. The rest of its pipeline then runs after a stall, as in 0.3.0.
- **Test.** `given_up::late::a_pipeline_that_was_half_closed_at_once_outlasts_a_stall_of_the_pool`, which also sees later hang-ups refused.
- **Left.** A hang-up behind megabytes comes only once those are read. After a stall the node sees the same bytes at the same times as from a proxy whose client has timed out ([B3](B03-woken-node-replays.md)), so it refuses the rest.
  A closed socket would answer the first replies with a reset, but a proxy need not pass that on. Reading every pipeline ahead would undo the limits on memory. `long_half_close_is_refused` shows it.
- **Since 0.5.0,** [the order of events](../giving-up-by-order.md) has fixed the rest: such a pipeline runs whole, but for keys that others write. `long_half_close_is_refused` and `given_up::half_closes` show it.
