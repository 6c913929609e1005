# B495, B503: a write that waited behind a slow command undid a later one

- **Found by** an attempt to break [B463](B463-write-awaiting-note-lands-late.md)'s fix, and again by a recorded load (B503).
- **Showed.** Freeze one compute node. A client pipelines `DBSIZE` (or `WATCH`, `KEYS`, `FUNCTION LIST`) and `SET k old`, with k on a healthy node, and closes.
  150 ms later `SET k new` is acknowledged, and within 1.1 s k is `old`. It showed in 14 runs of 14, and on 65813d0e too.
- **Cause.** A hang-up that came with its pipeline counted as a half-close for ever. Each kind of wait had to limit that trust itself. `park_until` did, and `defer` did not, which was B463's mistake.
- **Fix.** The limit is now in `has_given_up`, which every write asks (S20), and the five copies of it are gone. [The design](../giving-up.md) has the options.
- **Cost.** A half-closed pipeline no longer outlasts a stall ([B118](B118-half-close-is-refused.md)).
- **Tests.** The guard `write_behind_slow_command_lands_late`, and the drill `given-up-writes`, which catches the sabotage `S20.age`.
