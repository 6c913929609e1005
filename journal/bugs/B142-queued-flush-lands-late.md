# B142: a flush that waited behind another request runs after its client gave up, and deletes later writes

- **Status.** Open. It shows on 0.3.0 too. [B117](B117-given-up-flush-deletes-later.md)'s fix does not reach it.
- **Found by** reading from when a flush counts its client's patience, and stalling one link between two compute nodes.
- **Shows as** all of 1,000 acknowledged `SET`s vanishing, in three rounds of three. The client pipelined `GET` and `FLUSHALL`, timed out after 0.2 s, hung up, flushed through the other node, and set its keys again.
  The hang-up reached the node a second before the flush began. Without the `GET`, none was lost.
- **Promise.** A put is saved once acknowledged, and a flush "stops if its client hangs up" (`docs/commands.md`).
- **Cause.** `defer` parks the flush until the `GET` is answered, after `late::holds` has passed it. `flush_all` then ignores a hang-up for `HALF_CLOSE` from its own start, however old that is.
  A `GET` that is only slow does not mark its connection stale. So the flush deletes for 100 ms.
- **Suggested fix.** Count from when the flush was taken, or have a parked request pass `late::holds` again when it goes on. That would also fix [B143](B143-write-behind-wait-lands-late.md).
- **Script.** `queued_flush_lands_late`.
