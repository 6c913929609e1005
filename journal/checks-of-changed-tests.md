# Checks of changed tests

An independent check, by a model that wrote none of these changes, of `65813d0e` to `c872ef65`. It read the code and ran no test.
[Earlier verdicts](changed-tests.md) are not repeated.

## Receipts in a full pool (B490)

| Test | The old form | The new form |
|---|---|---|
| A long reply | Wrong: any freed segment ends the refusals. | As strict. It makes the same two assertions, and chooses each delete by the pool's state, never by its result. As before, the second needs the reserve to have room at the first try. |
| Deletes with receipts | Wrong: a write may be refused after 2 s. | As strict on replies, `Full`, room and the kept refusal. **Looser on speed:** a burst must finish eight deletes a round, not all, so a much slower cleaner would pass. A stall of seconds can still fail it. |

The first test watches whether the pool is full, while S112 asks whether it is tight. No way for those to differ was found there: with one copy, any segment that is freed or seen free ends the fullness.

## Tests that lost lines

| Tests | Verdict |
|---|---|
| The split of `cli/copies.rs` | Every function is the same, but for its visibility. |
| `pool/moves.rs`, a running worker and a clone | Now in `clones.rs`, with four cases for one. Each member must still give an error, but only the pool's verdict is checked for its text. |
| `pool/moves.rs`, `after_real_moves_one_old_disk…` | **Reversed in part, with the rule (C26),** which had no entry. A worker with the old addresses had to start, and to resume when an old disk stopped. Now it may do neither, since both were B190. The other assertions are in `clones.rs`. |
| The merged harness of `tests/known-bugs` | No verdict is gone or looser. `settle` lets a node have no slots only if there are too few partitions. |
| Its loads' set-ups | `metadata_cuts` leaves out upgrades unless `OLD_BINARY` is set. `clocks` makes its pool before it shifts any clock. `full_disk_matrix` fills 1,100 MiB, not 900. |

## The promises

Only the table [What no server can prevent](../docs/promises.md#assumptions) has changed.

| Row | The exception | Its proof |
|---|---|---|
| A late write, a doubled pipeline, swapped commands, a lost disk, old disks | The same | Sound. |
| An unchecked transaction | Narrower by `sendCommand`. **Wider:** any nameless library, not only Node's. | **Conditional.** The clients look alike, but a server could refuse every `WATCH` that has no `watch:` name. That would refuse safe clients too. |
| Another pool | The same | **Conditional** on allowing pools with no name. |
| A node serves a copy | Narrower | Sound. |
| A copy and its original are served apart | **New** | Sound: the copy is just what a real move leaves. |
| A pool of one copy splits | Narrower in who is affected. **Wider** in time: the bound of 1.5 s is gone, though B211 says that the witnesses still act. | **Conditional** on allowing address translation. |
