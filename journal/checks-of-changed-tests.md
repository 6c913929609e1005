# Checks of changed tests

## From 513b6629 to d2584656

An independent check, by a model that wrote none of these changes. It read each change to an existing test, script, drill or stage of CI, whether its author had listed it or not.

### Looser, and restored

| Test | What it had lost |
|---|---|
| `clones::no_worker_of_a_process_gets_another_reply…` | That the worker which finds the second pool stops. |
| `publishing::a_sharded_subscription_stays_at_no_former_owner` | That the followers are served until the join. A node that dropped each at once would have passed. |
| `publishing::a_pipeline_with_a_message_is_redirected…`, for the script `rs_redirect_publishes_twice` | The subscriber. It now hears the message once. |
| `catalog::half_a_collection_is_in_no_listing…` | That `DBSIZE` is 0 after the flush. |
| `late::no_pipeline_outlasts_a_stall…` | All three cases now expect a refusal, so the limit of 40 ms could go unnoticed. `a_write_that_came_behind_a_slow_command…` depends on it. |
| `.ci/run` | It named the deleted program `cluster`, for which Cargo refuses to run any. |

### Reversed with their rules

| Test | Verdict |
|---|---|
| A half-closed pipeline in a stall (B118) | Two other tests still require that a short one is served, at a node and at a gateway. |
| `a_script_whose_channel_is_out_of_reach…`, `answered_message_dies`, and the deleted `script_owes_too_much` | The reply now waits. The test requires that, then the job, and has the script's 40 MB, though only at a gateway. It does not listen to the channel; the drill and the script's control do. |
| `a_subscriber_that_leaves_a_frozen_owner…` | It asserted B493. As strict. |
| `a_databases_first_write_needs_no_catalog` | The rule that it tested is deleted. So `write_awaiting_note_lands_late` and `first_writes_are_refused` no longer meet the wait that they were written for. |
| Tests and scripts that first served an undeclared copy (C48) | They still require the stop, and those that go on declare the moves and read every key. `copy_is_served_apart` now passes on any error, so its control is what shows that a copy can be served. |
| `celery_runs_twice` | It also passes if the worker exits, but only for the refused `PSUBSCRIBE`. |

### Narrower, and left so

| Test | What is no longer covered |
|---|---|
| Two audits that replace a memory node | They correct `--pool` before the last restart. Their nodes go through proxies, and with two dead ones the fix of B210 refuses the pool. So a change of the product changed their set-up, and the changelog has its step. `clones.rs` covers a stale `--pool` without proxies. |
| The fixtures of earlier releases | They run at other ports, so their directory is rewritten first, by `move-memory` or by hand. No test in CI serves one that nothing has touched. The load `rolling` does. |
| `overload/deferring.rs` and five tests of the rotation, deleted with deferral | That a real node answers long pipelines in order while it holds connections back. The door that replaces it has unit tests and one simulated burst, and no test of real processes. |
| `replies_for_a_frozen_node…` | A frozen forwarder that is also a member. On replies it is stricter: no `MOVED`, and no second try. |

### As strict

| Tests | Why |
|---|---|
| The control plane's twelve, now simulated | The same fleets, faults and assertions, in a third of the time allowed. Real threads and sockets are left to the audit. |
| Keys that expire unread, in the audit and the simulator | They count exactly the keys that expired, at the same times. |
| `late_write_lands --between-nodes` | The same delays and verdict, and the later writes now come sooner. Whether it still shows B139 is **undecided**: a build whose front vouches for every write passed both forms, 3 runs of 3 each. |
| The stages of `.ci/run` | The smoke tests and those skipped later are the same filter, and a program that no list names runs with the unit tests. The check of links moved to the first tier. |
| The recorder's `judge` | "Late" and "reordered" fail as "wrong" does. Its exemption for long pipelines is only for gateways, which it did not use before. |
| The drills `script-messages` and `given-up-writes`, `every_flag…has_a_variable`, the store's rig, and the tests that only renamed or moved | No assertion is gone. |

## From 65813d0e to c872ef65

An independent check, by a model that wrote none of these changes. It read the code and ran no test.
[Earlier verdicts](changed-tests.md) are not repeated.

### Receipts in a full pool (B490)

| Test | The old form | The new form |
|---|---|---|
| A long reply | Wrong: any freed segment ends the refusals. | As strict. It makes the same two assertions, and chooses each delete by the pool's state, never by its result. As before, the second needs the reserve to have room at the first try. |
| Deletes with receipts | Wrong: a write may be refused after 2 s. | As strict on replies, `Full`, room and the kept refusal. **Looser on speed:** a burst must finish eight deletes a round, not all, so a much slower cleaner would pass. A stall of seconds can still fail it. |

The first test watches whether the pool is full, while S112 asks whether it is tight. No way for those to differ was found there: with one copy, any segment that is freed or seen free ends the fullness.

### Tests that lost lines

| Tests | Verdict |
|---|---|
| The split of `cli/copies.rs` | Every function is the same, but for its visibility. |
| `pool/moves.rs`, a running worker and a clone | Now in `clones.rs`, with four cases for one. Each member must still give an error, but only the pool's verdict is checked for its text. |
| `pool/moves.rs`, `after_real_moves_one_old_disk…` | **Reversed in part, with the rule (C26),** which had no entry. A worker with the old addresses had to start, and to resume when an old disk stopped. Now it may do neither, since both were B190. The other assertions are in `clones.rs`. |
| The merged harness of `tests/known-bugs` | No verdict is gone or looser. `settle` lets a node have no slots only if there are too few partitions. |
| Its loads' set-ups | `metadata_cuts` leaves out upgrades unless `OLD_BINARY` is set. `clocks` makes its pool before it shifts any clock. `full_disk_matrix` fills 1,100 MiB, not 900. |

### The promises

Only the table [What no server can prevent](../docs/promises.md#assumptions) has changed.

| Row | The exception | Its proof |
|---|---|---|
| A late write, a doubled pipeline, swapped commands, a lost disk, old disks | The same | Sound. |
| An unchecked transaction | Narrower by `sendCommand`. **Wider:** any nameless library, not only Node's. | **Conditional.** The clients look alike, but a server could refuse every `WATCH` that has no `watch:` name. That would refuse safe clients too. |
| Another pool | The same | **Conditional** on allowing pools with no name. |
| A node serves a copy | Narrower | Sound. |
| A copy and its original are served apart | **New** | Sound: the copy is just what a real move leaves. |
| A pool of one copy splits | Narrower in who is affected. **Wider** in time: the bound of 1.5 s is gone, though B211 says that the witnesses still act. | **Conditional** on allowing address translation. |

## From 7efdb31b to a858e1ad

A model that wrote none of these changes read their diffs. It ran none of the tests.

### Looser

| Test | Verdict |
|---|---|
| The count of takeovers from healthy owners, in `world/health.rs` | Stricter for an owner that has served, and **looser** for one that is still loading. Within 3 s of a takeover from a failed owner, any rival may now depose a healthy heir that has not finished. That is how B581 began, so `slow_takeovers_from_a_lost_zone…` sees only a storm that lasts longer or hits owners that serve. A bound on the excused takeovers would close this. |
| The scene `time_out_as_a_write_is_forwarded` | **Looser.** The old form was right: 12 seeds of 1,500 showed a real late write. That is now B582, an open bug. The scene is its drill's last, so the others keep their weather. B582 has no test that shows it. |
| `the_dashboard_the_alerts_and_the_autoscaler…` | Each file needs one metric, not two. It is stricter otherwise: three more files, and no exempt name. |
| `archivers_that_are_doubled_and_killed…` | New since 7efdb31b. It was **ignored** at this check because B615 failed it, and runs again, unchanged, since the fix. The load `rewinds` covers its faults, but not its demand for no gap. |

### As strict

| Tests | Verdict |
|---|---|
| `drills/overlaps.rs` and `drills/orders.rs` | Only visibility changed. |
| `faults.rs`, and the store's `floods.rs` | They gained a fault and a test. |
| The planner's `assignments/tests.rs` | It was moved, and lost no line. |
| `earlier_fronts.rs`, the orders' wire tests, and the hellos | The cases of peer protocol 4 went with that protocol. An upgrade from 513b6629 passed under load. |
| The memory node's `wire.rs`, and the store's `history.rs` | They follow the new hello and H12, with the same assertions. |
| The evening, `reserves.rs`, `drills/history.rs` and `bench.rs` | Stricter. |
