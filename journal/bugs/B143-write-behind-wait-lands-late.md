# B143: a write behind a `WATCH` or `SCAN` that had to wait runs after its client gave up, and puts an old value back

- **Status.** Fixed. It shows on 0.3.0 too.
- **Found by** reading what resets a connection's count of silence, and stalling one link between two compute nodes.
- **Shows as** an acknowledged `SET` being undone, in three rounds of three with each command. The client pipelined a `GET`, a `WATCH` or `SCAN`, and a write of another key. It timed out after 0.2 s, hung up, and wrote a newer value.
  The hang-up reached the node a second before the write was taken. Without the middle command, none was undone.
  It needs a round trip that is longer than that command, and 2 ms was used. On loopback the reset for the first reply ends the connection in time.
- **Promise.** Each key is linearizable, and "the copy that a client gave up on must not land after its later writes" (`docs/clients.md`).
- **Cause.** `defer` parks the middle command until the `GET` is answered. `dispatch::run` then sets `connection.latest` again, so `late::holds` sees no silence before the write, and does not look for the hang-up.
  By the code, `TIME`, `INFO`, `DBSIZE` and every other deferred command do the same.
- **Fix.** `serving::late` has its own note of when it last looked, and looks again when a parked request goes on.
- **Elsewhere.** Two waits of 120 ms outlast a time-out too, with no silence. So one pipeline's waits at barriers add up.
  The first try at that failed its test: the parked request counted as a new pipeline, so the hang-up passed for a half-close.
- **Cost.** A pipeline that waits 150 ms in all at such commands, and ends with a late half-close, has its last writes refused.
- **Test.** `given_up::late::what_waited_behind_other_requests_does_not_run_once_its_client_has_gone`.
