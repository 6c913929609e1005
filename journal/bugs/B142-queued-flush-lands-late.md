# B142: a flush that waited behind another request runs after its client gave up, and deletes later writes

- **Status.** Fixed. It shows on 0.3.0 too. [B117](B117-given-up-flush-deletes-later.md)'s fix does not reach it.
- **Found by** reading from when a flush counts its client's patience, and stalling one link between two compute nodes.
- **Shows as** all of 1,000 acknowledged `SET`s vanishing, in three rounds of three. The client pipelined `GET` and `FLUSHALL`, timed out after 0.2 s, hung up, flushed through the other node, and set its keys again.
  The hang-up reached the node a second before the flush began. Without the `GET`, none was lost.
- **Promise.** A put is saved once acknowledged, and a flush "stops if its client hangs up" (`docs/commands.md`).
- **Cause.** `defer` parks the flush until the `GET` is answered, after `late::holds` has passed it. `flush_all` then ignores a hang-up for `HALF_CLOSE` from its own start, however old that is.
  A `GET` that is only slow does not mark its connection stale. So the flush deletes for 100 ms.
- **Fix.** A parked request is judged again when it goes on, as for [B143](B143-write-behind-wait-lands-late.md). A flush counts its waits at barriers against its 100 ms, and has none after a silence.
- **Test.** `given_up::late::what_waited_behind_other_requests_does_not_run_once_its_client_has_gone`.
