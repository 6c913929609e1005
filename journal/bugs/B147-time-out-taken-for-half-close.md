# B147: a time-out is taken for a half-close, and the rest of its pipeline undoes later writes

- **Status.** Fixed. It was a regression from [the second fix of B118](B118-half-close-is-refused.md), and did not show in five rounds before that. 0.3.0 shows it too.
- **Found by** testing the premise of `busy_since`, that no request which a client waits for is older.
- **Shows as** an acknowledged `SET` being undone, after 3 and 4 of 5 time-outs. The client pipelined 250 `GET`s and a `SET` to a node that was paused for 0.12 s, and whose link to the `GET`s' owner had stalled.
  It timed out after the manual's 0.2 s, hung up, and wrote a newer value. The hang-up reached the node a second before the write was taken. With no pause, none of five was undone.
  As in [B143](B143-write-behind-wait-lands-late.md), the network had a delay of 2 ms.
- **Promise.** Each key is linearizable, pausing is harmless, and a hang-up later than 100 ms after the first request "looks like a time-out" (`docs/clients.md`).
- **Cause.** `late::holds` sets `busy_since` to when a request is taken, which can be up to 150 ms after it was sent with no silence seen. A time-out of 200 ms is then within `HALF_CLOSE` of it,
  so `has_closed_early` excuses every later silence. By the code, a busy node or a slow link does what the pause did, and so does a late accept for `opened`.
- **Fix.** A hang-up is trusted for 40 ms, which is what a time-out of 200 ms leaves after the longest delay that goes unnoticed.
- **Elsewhere.** A forwarded write passed for too young to be given up for 100 ms, by the same mistake. That is 40 ms too, and has no test of its own.
- **Cost.** A half-close that is 40 ms behind its first request no longer outlasts a stall.
- **Test.** The hang-up after 80 ms in `given_up::late::a_pipeline_that_was_half_closed_at_once_outlasts_a_stall_of_the_pool`.
