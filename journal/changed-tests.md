# Changed tests, checked

A fault test may not be eased. Somebody who wrote none of the changes compared each of these with its form in 0.3.0, or with its first form if it is newer.

## Looser, and now restored

| Test | What it had lost | Now |
|---|---|---|
| `overload/flight` | Any closed connection passed, and 800 closed writers had become one. | Only a refused client may be closed. The writers are back. It first waits for the plan, because of [B110](bugs/B110-stall-before-the-plan.md). |
| `flight`'s two forwarders | Connections could end while the pool was frozen, because the strict form failed once in 18 on busy cores. | No end is allowed. The same floods beside eight busy loops on four cores failed in 3 runs of 8, each time because a node was taken over as silent, which closes its busy connections. Nodes there waited for a core for up to 249 ms of 250. |
| `forwarding`, a key that holds up no other | The cluster port, a lasting connection, and most of the takeover | All are back. During the first hold, other connections must be served and the heir not named. |
| `order`, a sender that never pauses | The cluster port. A time-out counted as a close. | Both ports, a real close, and none of its writes may have run. |
| `scanning`, a foreign cursor | It tried one, with no position. | It tries every unused bit, on every node. |
| `scripts`, pipelined first steps | Its limit grew with the run's length. | At most 500 ms, as at first. |
| `addresses`, the tools' and the forwarder's | A witness could end the wait before the tool or write had come. | Only they can. |
| `audit/changes`, two nodes down | The two were no longer keepers. | Both cases run. |
| `audit/frees` | Replies behind an `UNKNOWN` were not read. | They are checked. |
| Pool, `init` and `old_disks` | Pools of two | Each has one. A new worker must wait there, [by design](which-layout-to-believe.md). |
| `migrations`, a damaged root | It never saw a sound pool. | It repairs, and does. |
| `check_watches.py` | A watched slot that surely moves, and a read before `EXEC` | A leave moves them all, and redis-py reads. |
| The simulator's `unreachable` | Clients never asked that node for a map. | They do, since [keys move sooner](reachability.md#four-checks-a-second). |

## Still looser

- `loads/record` took `UNKNOWN` for a refusal, which was wrong. It now lets such a write land at any time, even after "will not be later".

## As strict

| Test | Why |
|---|---|
| `forwarding`, a redirect to the node itself | It is allowed only for a key that the connection has redirected, must end in a close, and counts among the four tries. |
| The simulator's client, `audit/gateways`, `hot_keys` | `UNKNOWN` takes the place of a closed connection, which passed. The simulator now also holds a write to "will not be later". |
| The simulator's `add_member` | It may be killed and is run again, which is one more fault. |
| The drills of members and copies | `split_in_a_move` was eased and put back. The rest only follow the new steps, and their sabotages must still be caught. |
| Refused watches in `check_watches.py` | The list is exact, and each error must name `IFEQ`. |
| `upgrades` | "Sound" now needs two copies, so it repairs. Before that, every key must be readable. |
| `audit/owners`, `audit/clocks`, `refusals`, `readiness` | Stricter. |
| `data/backup`, `check_locks.py`, `cluster.py`, `room.rs`, the control plane's tests | The same checks, on moved code or new types. Small jobs have their own room, so the probe of the shared one is larger. |
| The audit's [model of locks](bugs/checker-keeps-a-lock-that-was-born-dead.md) | A lock goes only at a time that its request could have had. One that must have been dead can no longer be seen. |

## Changes since `35b3e5e`

A second reader compared these with their forms at that commit.

| Test | Verdict |
|---|---|
| The simulator's count of needless takeovers | It was looser: any takeover from oneself was excused within 3 s of a succession. Now only that of a partition which nobody has yet won. |
| `forwarding`, a client that follows redirects, and the audit's client | Both reconnect after any second redirect of a slot, as the manual now says, so nothing saw the close. `refusals` now requires it. |
| `overload/flight` | The two forwarders are as strict as at `d813cbe`. With B110 fixed, a lone node's floods no longer wait for the plan. |
| `an_unreachable_node_has_keys_only_while_it_is_alone` | It had stopped checking states, and does again. It and one other wait 700 ms, not 500, for the new rule against stale evidence. |
| `refusals`, a slot that has come back | **Looser, with the promise.** ioredis is served behind its redirect, and any client's scan or flush passes one. |
| The simulator's sweep | **Looser** where one lap takes over 60 s. No time is promised, and an unsound pool still fails at once. |
| The simulator's `nodes-in-turn` | **One case fewer:** no node fails after the one with the old disk, which would be [two faults](bugs/K19-simulator-seeds.md). |
| `ready_never_passes_in_upgrade` | It passes because its steps changed. The former ones are `--memory-first`. |
| `audit/restarts`, two in turn, and the drills of suspensions | **Looser, with the promise:** they wait 3 s, not 1, and twice as many rounds, since owners now agree before they suspend. The manual says two seconds. |
| `record/hot.go` | It took an `UNKNOWN` increment for refused, which was wrong. |
| `outage_copies_values`, `readers_hold_up_forwarding` | Each was changed to show what a fix had left. Their first workloads have tests that must pass. |
| The search for an order, closed ports, `bystanders`, `silence.rs`, the model of seats | As strict. The search's last stage is unchanged, and the test of `renew` went with that function. |
| `check_copies`, `unreachable`, `check_locks.py`, `check_watches.py`, `scanning`, `addresses`, `late_writes`, `.ci/run` | Stricter. |

## Changes since `b754243`

A second reader compared these, up to `aeddc4e`, with their forms at that commit, or with their first forms. None was deleted.

| Test | Verdict |
|---|---|
| `reachability`, a lone node whose clients ask only for keys | **Reversed, with the rule.** It had to stay deposed, and now wins its share back ([B156](bugs/B156-island-takes-every-key.md)). It must still depose nobody. |
| `scanning`, a long flush that comes with a half-close | **Reversed, with its fix.** It had to finish, and now must stop with an error. The script `half_close_stops_flush` keeps the former demand, and [B158](bugs/B158-half-close-stops-flush.md) is open. |
| `libraries`, blocking redis-rs whose map names a node that has gone | **One case reversed.** A connection that has pipelined had to be redirected once, and now must not be (B170). `rs_sync_keeps_gone_node --pipelined` shows the cost. |
| `late_writes` | Stricter. The test with `--overwrite` that was expected to panic must now pass. The one that replaces it would also accept a key that was not restored, since one message covers both. |
| The drills `unchecked-newcomer` and `missed-by-one` | Stricter: each has one more assertion. |
| `no_cut_deposes_a_node_more_than_twice` | Stricter: clients may also ask only for keys. It does not try clients that wait. |
| Greetings in `libraries`, scans by slots, `check_watches.py`, `forward/wire.rs` | Each has one more case. |
| `audit-power.sh` | The same checks. `--allow-volatile` only lets it start on its disks in memory. |
| `ioredis_forgets_lister`, `redirect_to_itself`, `losses`, the cluster of `tests/data` | New options, with the defaults as before. |

## Scripts of fixed bugs

Each deleted script was compared with the test that its bug names. These are back, because the test is weaker:

| The test | Bugs |
|---|---|
| Only imitates the library | B73, B74, B75, B94, B96, B99 |
| Has no real processes, or only one layer | B37, B49, B52, B53, B102, B110, B115, B116 |
| Allows twice the wait, or any | B47, B113, B120 |
| Lacks part of the load | B42 (long `MGET`s and a hang-up), B59 (clients, and names that lag) |

Of the 60 deleted scripts, 31 were run once on `0afdc07`, those of lost data first, and none showed its bug. That of B37 was stopped after 100 s with no verdict. The other 28 were not run.

## Changes since `9493c1a`

Somebody who wrote no product code compared these with their forms at that commit.

| Test | Verdict |
|---|---|
| `loads/record`, the audit | Stricter: a write cannot land after "will not be later". In `record`, nor after a later answered request on its key and connection. |
| `tests/known-bugs/run` | Stricter: it fails if a fixed bug shows, and CI runs the script of every fixed loss or wrong answer. |
| `forwarding`, a client that only follows redirects; `libraries` and `refusals`, a slot that has come back | **Looser, with the promise.** A node that is alone may answer `TRYAGAIN` once after a leave, where it redirected to itself ([B126](bugs/B126-redirect-to-itself.md)). The test checks that it is alone, and that it closes. |
| `scanning`, ioredis | Stricter: any one node must list every key. The check that few nodes repeat them went with that feature. |
| `check_watches.py`, `libraries` (redis-rs), `security`, `startup`, `flags`, `upgrades`, the comparison of RESP3 types | Stricter. |
| Serving tests that ran on two or three threads, and now on one | As strict for a node, which is now one thread. `serving/threads` and the audit have several. The test of a write that queues between threads, and B172's script, went with that queue. |
| The simulator's `stopped-clock` | It asks the any-key port, since the first port is now one thread's. |
| `data/late_writes`, `loads/restores` | Stricter: exit 0 is required, and the test that was expected to panic must pass. They have both cases of B169's script, which passed before it was deleted. |
| The control plane, a busy partition and costly ones | **Changed, with the rule (M1).** They move only from a worker that is short of capacity, and the first must not move before. |
| The planner's windows, time-outs and pause in traffic | Replaced along with those mechanisms. A slow move must now never be withdrawn. |
| Pool, an old keeper | Stricter: it must first refuse. |
| `readiness` | **Reversed, with its fix (B181).** An empty disk is not ready before `init`. |
| Store, two lost disks after a cut | It now waits for the restarted seat. That removes a case of three faults, which was never promised, and came only by chance. |
| Imports of a key that Tenure cannot hold | An oversized string takes the place of a list. A type that Tenure lacks, such as a module's, has no test now. |
| The comparison with Valkey | It skips new commands whose result Valkey leaves open, and those that cross slots. No earlier template is lost. |
| `forwarding`, a silent owner; `given_up`, another node's death | Stricter: the write must be answered and applied once, where `UNKNOWN` passed. |
| `given_up`, a write that is said to have ended | As strict. Its clients now half-close, since the write would otherwise be sent again. |
| `late`, the second crossing | Replaced with that mechanism, by a test on a link that is slow and never silent, which the former code failed. |
| The simulator's `nodes-in-turn`, and its sweep | **Restored:** any order of faults, and 60 s. |
| The simulator's client that trusts only maps | As strict. With no map it fetches one, as libraries do, where it guessed. |
| The tests of B15 and B103 that were expected to panic | Replaced by `cli/names.rs`, the model of twins and two drills. The first is not covered on loopback with no name, nor the second with one copy. |
| The sabotage `C3.look` | It now breaks C15 too, which would hide it. |
| `crowded`, idle owners | As strict, and nearer to its name: a node that never owned the written keys must move values, where any two had to. |
| `unattended`, a cancelled drain | Stricter: its command must fail. |
| The collections' cost of a search | **Looser** than in its first form: two more round trips. It now takes the worse of two ways to wait, and is no fault test. |
| `costly`, the limit on a hash, and a transaction that takes too long | **Changed, with the limits:** each field has the limit that a whole hash had, and a name is at most 1 MiB. |
| `conformance`, the nearest few | It counts pages, not pauses, and wants a fifth of a full search, where it wanted a tenth. No fault test. |
| The audit's `collections` | Its first form filled its own pool after 80 s, in a run of three rounds on a busy machine. Every violation was an `OOM`. Its groups now last five times as long, with the same requests and faults. |
| B138's two tests | Both were seen to fail with the exchange of directories switched off. |
| The drill `talkative-giver`; the harness's `Fleet.settle` | Stricter: the receiver must read a last write, with no commit of its own. The harness counts threads. |

## Changes since `1068d11`

A second reader, a model, compared these, up to `9638efc`, with their forms at that commit, or with their first forms. It ran none. None was deleted.

| Test | Verdict |
|---|---|
| `given_up`, a woken node redirects a transaction | As strict: the same assertions and four tries. The other node's map must now give the key to the node that is frozen. Before, that node might only forward the key, so nobody replaced it and the promise did not apply. Its author saw that in all of 24 failures, and then 64 passes of 64. |
| `descriptors`, a crowded compute node | As strict. The limit is the whole process's, the crowd is at the same port, and every key must still be written, now by the any-key port. The crowded thread itself must keep slots. Its own port is now asked only for the map. |
| The audit's window with `--collections` (`4dfbad1`) | The same checks, clock and faults, and every group is read back. **Looser in load:** 4.8 groups begin a second, not 24, so a fault meets fewer new collections, and there is less to repair. Each is written for 20 s, not 4. Other audits are unchanged. |
| The comparison with Valkey, `BITFIELD` | **Looser.** It skips any command with both `SAT` and −2^63, though the [known difference](collection-commands.md) is in `SET` of a narrow signed field. The manual does not list that difference. No fault test. |
| The comparison with Valkey, ranges of names | **Looser.** Among different scores it skips any with `LIMIT`, now also in a small set. Among equal scores they are still compared. No fault test. |
| The drill `unattended-losses` | Stricter: a misled planner has 24 s, not 15, in which it must not declare a loss. |
| The collections' model store | As strict. It also drops the old pages when a head names a new collection, as trimming by copying needs. No unused page may remain. |
| The collections' model, the simulator's hashes, `slow_moves` | Stricter: room may be short, fields have deadlines, and `strict=1` fails on errors and long waits. |
| The drills of twins, `cli/names.rs` | The same steps and checks, in shared functions. Each has one more case. |

## Changes since `a1a5019`

A model that wrote none of these changes compared them with their forms at that commit.

| Test | Verdict |
|---|---|
| `redirect_to_itself` | Judged as strict, **wrongly**: `--paused` no longer showed the bug, until `98e79d1`. Its set-up starts over until the key returns to the lister, which the planner never promised. The trigger and the verdict are the same, and the leaver must now have exited. |
| `crowded`, idle owners | **Reversed, with the rule (C21).** They had to move values, and now must clean and move none. Puts still may not be refused. |
| The simulator's check that no value moves | Stricter: low space is no excuse. It also sees placed mutations, and now looks at each mutation by itself. |
| The simulator's client | At a gateway only, it lets a connection be served after a refusal has reached it, as is promised there. |
| `scripts`, an undeclared key | **Changed, with the feature:** the error is now for a key of another slot. |
| A memory node's file of a later version; `dev` | As strict. |
| A blocking command that would wait; `SELECT` of an unknown database | **Changed, with the features.** |
| Pool, adding a member twice; `cli/copies`, an entry's flag; the tests of `import --follow` | As strict: a narrower error, a new offset, and a new name. |

That reader also changed the loads. `steps` now counts a wait that has not ended, and `libraries`, `limits` and `backup_of_damage` have verdicts. `tools_on_hung_disk` and `idle_cost_of_witnesses` judged nothing, and were deleted.

Two later changes were read by someone who did not write them. `98e79d1` changes four guards' set-ups: their verdicts are the same, and B74's is stricter.
`4e068cd` reads a model's keys back 4,000 at a time. It checks the same values, under a lighter load.

## Changes since `d35bfb9`

A model that wrote none of these changes compared them with their forms at that commit, or with their first forms.

| Test | Verdict |
|---|---|
| The rotation under overload | **Looser, and the first form fails** since [B191](bugs/B191-deferral-starves-pipelines.md)'s fix. It settles for 20 s, not 10, and its clients drop what exceeds 2 s of sending. In the first form 20% to 74% of the capacity is prompt, and all five cases miss their 70% or 80%. That form is back, and [now passes](overload.md#a-backlog-that-grows). Its check of recovery is back too, and passes. |
| The rotation's windows of 5,000 | It was looser: 3 rounds, not 1.5, and only after 10 s. **Restored** for the first 3 s. Later they wait 7 rounds while being deferred, which no test bounds, and then 2.1. |
| The drill `behind-a-gateway` | It was looser: 12 s, not 8, also with no freeze. **Restored.** The freeze has its own drill, `starved-gateway`. |
| `gateway/faults`, two tries; `bursts`, a sender that stalls | Their workloads had been replaced: `INCR` by `SET`, and one stall by two. **Restored:** each runs both. |
| The meter's surge | Replaced with its mechanism. It had lost the slow following of a ripple, which is **restored**. |
| `overload/deferring` | As strict on answers and order. **Changed, with the rule:** it sends 4.5 times as much, since deferral begins later. |
| The manual's list of commands | **Looser:** a name may have arguments, or be on the internal page about transfers. No fault test. |
| Imports of another database; partitions of a pool; Celery's user | **Changed, with the features.** |
| `access`, `crowded`, `unattended`, `backup`, the commands' table, the simulated disks | As strict, or stricter. |

It also read the new `unsafe` code, without Miri, and found nothing unsound: `Recycled`, the roll, scattered I/O and the image's excerpts. A panic only leaks a recycled block.
If placing is cancelled, an excerpt outlives its placement. That is sound only because `serve_monitored` then drops the disk, which joins its threads, before another task can change the array.

## Changes since `65813d0e`

Models that wrote none of these changes judged them, unless a row says otherwise.

| Test | Verdict |
|---|---|
| `insist`, in `data` and `serving::scanning`; one loop of `serving::forwarding` | As strict. The old forms were wrong: they repeated a refused command on a connection that is then closed. That is why `a_full_pool_takes_removals_from_all_over_a_set` failed now and then. |
| A failed `WATCH`; node-redis in `check_watches.py` | Stricter. The old forms asserted B203 and B237. |
| Libraries with unknown names, in `serving::libraries` | **Changed, with the rule** (S70): they may no longer watch. B151's script was deleted, and is back. |
| An imported hash's kind, in `data::paging` | The old expectation was obsolete. An added `PERSIST` made it slightly weaker. |
| `gateway::trust` | At least as strict. The old form required the close behind B245. |
| The comparison of rules with Valkey's | The old form asserted B244. The new one no longer compares the denial's text for four commands. |
| The drill of standing orders | A stricter assertion, over fewer pairs of nodes. |
| An old hash's conversion; receipts of long replies; workers beside a copy | As strict, or stricter. The old forms required B281, B201 and B211. |
| A distant memory node's check | As strict. The old form raced. |
| The tests of `export --resume` | Gone with the feature. None shows yet that an unanswered write ends an export. |
| `dozens_of_removals…`, which is new | Its bound was eased once. It is now stricter in three cases, and **looser** in steps of two: 1 MiB, not 480 KiB. |
| `a_time_out_with_the_key_out_of_reach_is_no_null`, which is new | It blocks in `XREAD`, not `BLPOP`. In 1 run of 20 the pop got `UNKNOWN`, which is right for a try that the kill meets. |
| `clone_shares_a_node` | It now forces B410's order of events, and had lost its concurrent writes. The old form is kept as `clone_runs_beside_writes`. |
| The drills in `rot.rs` and `clones.rs` | **Looser** in their new branches: noise beside an old disk may give `Damaged`, and two thirds of the runs with a first root ignore the heir's result. The clone's worker is now cut off from the originals. |
| `a_numbered_database_has_no_slots_on_any_way_in` | **Looser:** it greets as redis-py, since nameless clients now get B353's error. |
| `pipelined_scripts_whose_first_steps…` | **Looser:** it leaves out the worker's waits for a core, even those that its own threads cause. |
| The drill in `careless.rs` | It lost the long silence that came with B219's second fix, which was undone (B487). |
| The drill `feed` | As strict. It waited 61 s for a retention of 60 s, but a simulated clock can be 2% slow, so it failed 2 seeds of 29 on 9cc010f9. It now waits 61 s by the owner's clock. |

## Changes since `7efdb31b`

A model that wrote none of these changes read every test that lost lines, up to `d3c8e09c`. [An earlier reading](checks-of-changed-tests.md#from-7efdb31b-to-a858e1ad) covers part of them.

| Test | Verdict |
|---|---|
| The simulator's count of takeovers from healthy owners | The first form was wrong in 3 of 400 seeds of slow disks: heirs tied, and a retry counted against one that never had the partition. The second was **looser**, since it also excused deposing a healthy heir that was loading. **Restored:** that heir must have logged its own failure before its rival began. All 20 excused takeovers in 400 seeds and 8 evenings had that order. The third form counts none in 1,000 seeds. No fault was planted to show it counting one. |
| `a_full_pool_says_so_and_takes_deadlines`, from twenty keys to eight | **Looser, and it hid [B690](bugs/B690-full-pool-stops-taking-expire.md).** The old form was too strict only in wanting all twenty at once. With each `OOM` tried again for a minute, it still failed 2 runs of 6. It stays at eight, and a script has the rest. |
| The two tests over every flag, which leave out `rewind --match` | Rightly: a pattern is never mended, and may look like a login. No earlier flag is left out. But its own test had lost the variable, and an empty one. **Restored.** |
| `the_dashboard_the_alerts_and_the_autoscaler…` | It asked for one metric in each file, not two. **Restored** for the three files that it had. |
| `an_heir_learns_of_the_reader_of_an_idle_partition` (`b824f41a`) | As strict. The old form was wrong: a second round expected absent keys that the first had written. |
| `steering/shelf.rs`, `recipe.rs`, `cluster.rs`, `faults.rs`, `drills/mod.rs`, the store's rig | No check or fault is gone. A shelf lists the same partitions unless a test plants leftovers. |
| `drills/reserves.rs` | Stricter. Its new check goes by a probe's name, and would pass unseen if that were renamed. |
| `drills/forwarding.rs` | Its steady weather hid B582. That went with B582's fix. |
| Hellos, `earlier_fronts.rs`, both `wire` tests, `bench.rs`, `evening.rs`, and three of `cli` | As strict, or stricter. The cases of peer protocol 4 went with it. |

### A write that is still being saved

`a_write_that_is_said_to_have_ended_is_not_still_being_saved` freezes a memory node so that writes are in flight when a link breaks. With bridges it once gave up waiting for 64 such writes.
It now runs on a pool that has too few segments for side logs, and asserts that nothing was bridged. Each cell is five runs, on four busy cores. B95's fix was undone by asking in another session.

| Form and build | Rounds until 64 writes had ended | Failures with the fix undone |
|---|---|---|
| Old, on 7efdb31b, which has no bridges | 2 each time | |
| Old, with bridges | 2 to 11, and 1 to 16 with the fix undone | 0 |
| New | 1 or 2 | 2 |

So bridges did starve the old form, though never for its whole minute here, and had blinded it. The new form is stricter, and still needs luck: the cut ends the wait in about 60 ms.
The guard `ended_write_lands_later` hangs every journal instead. It showed the bug in 2 runs of 2 with the fix undone, and passed 22 of 22 with it.

## Changes since `d3c8e09c`

The same model read these as they came.

| Test | Verdict |
|---|---|
| `a_half_close_is_timed_from_its_own_pipeline` | **Reversed, with its rule (S20).** A slow network gives a time-out the same bytes at the same times, so the old form asked for B582. The new one wants the refusal and an absent key, with no excuse for a slow run. Programs can notice this. |
| The sabotage `S22.age` | No answer rests on that age now. `S22.young` and `S20.later` take its place, and their drill has its bad weather back. |
| The disks' shims, `power.c` and `stall.c` | They saw neither vectored writes nor `O_DSYNC`, so the new disk path would have passed untested. They now see both. A shim that ignores either file's syncs is caught within four cuts. |
| The planner's tests of relays | **Changed, with their rules (M40, M41).** Relays may stay 2 to 7 s after the load, where they had to be gone in 2, and no surplus is dropped. No fault test. |
| The planner's two tests of its pace | Replaced with the budget of bytes. Two evenings now bound the time that moves take. |
| `slow_takeovers_from_a_lost_zone…`, the drills of bridges and seats | As strict. A quarter of the drills' handovers still go through the pool. |
| `ticks.rs`, now `lone_store/frames.rs` | Replaced with held frames, as are the trials' five unit tests. Stricter on slow networks, and **looser** on quick ones. Eight clients that await replies may wait up to twice as long as a lone one, where under 1% of their frames could be held. Nothing bounds the frames of an open load on a near pool, and 3 members at 1 ms may have 0.25 a request at 20,000 a second, not 0.2 at 35,000. [The journal](rounds.md) has both designs' counts. No fault test. |
| The drill `relays`, in its scene of a slow node | **The old form was wrong.** In seed 421 the slot had no relays at all for the last 139 s, since too few of its reads were sampled to provoke any. The new form is **stricter**: it no longer excuses a slow node that owns the slot, and has 130 s, where that seed had 140. With M41 broken it fails at seed 0, where the old one failed at seed 25. |
| The drill of expiries' events | Stricter. It keeps its round of 16 writers, and adds two of 128, since batches now seldom wait to leave. S89's sabotage is caught again, at seed 8. |
| C67's test | It was ignored. Two in simulated time found [B660](bugs/B660-queued-member-lags.md), and replaced it once that was fixed. |
| The simulator's trap for a wipe | The old form was wrong. It took the rest of a partly sent page for one, and so cut a cycle's connection in 5 seeds of 200 of `cut-frees`. It now also needs a segment's address and length. |

## The drill of a slow relay

Seed 421 failed in CI, and about one in a hundred did. **The drill was wrong.** Nodes sample one request in 32, and it sent seven reads a second, so those seeds never had relays to judge.
It also excused a slow node that owned the slot. That node had just joined, and probably often got it: the sabotage M41 was first caught by the fifth seed.

| Form | Seeds that failed | M41 |
|---|---|---|
| Seven reads a second | 2 of 200 | Caught by seed 4 |
| Bursts of 128, and of 32 | 10 and 3 of 400. Bursts make the fleet busy, and M4 then takes the slow node's partitions | Not caught in 20 |
| Even reads, up to 100 a second. The slow node is chosen after the join, and there is no excuse for an owner | 0 of 280, with 421 | Caught by seed 0 |

The last is stricter than the first. It was written by the model that wrote the rule.

## Changes up to `673f9e95`, read by another model

It wrote none of them, and read each file's whole history since 513b6629.

| Test | Verdict |
|---|---|
| `power.c` | **Stricter.** It tears vectored writes, and aborts at any kind of write that it cannot see. A write with `O_DSYNC` retires only its own records. With either file's syncs ignored, `torn_verbs` failed in the node's first life, and without that it passed 25 cuts. |
| `data/archive.rs` | As strict. The gap's steps moved into a function, in the same order. The test that B615 failed was ignored twice, and runs again. The manual's check now skips `tenure_build_info`, which every process has. |
| `evening/stage.rs` | As strict. `has_no_faults` is off unless a test sets it, and only a new one does. The pool is still brought near before the blackout. A phase ends by the same rule. |
| `crowd.rs` | As strict: with no hot key, the same dice give the same requests. **The hot key's replies are in no history,** so an evening with one checks its delays and errors, and not its values. The drill `relays` and the load `hot_reads` check those. |
| `tests/evening.rs` | Stricter. A lost zone's moves are now bounded too, and the shared `play` asserts each verdict. `moving_time` ends at nine tenths of the necessary moves, so its bound says nothing of the last tenth. |
| `recipe.rs` | As strict. Only the sabotages `S118` and `S22.age` are gone, each with the code that it broke. `S141` and `S142` replace the first, and `S22.young` and `S20.later` the second. |
| `appends.rs` | As strict: no property or action is gone, and `LinkFirst` is caught. Without that flaw a first piece has no effect, so the model assumes that nobody finds an unlinked piece. The sabotage `S231` checks the code. |
| `loads/stutters.py` | As strict. Two faults could start one node twice, which left a process that the load could neither fail nor name to its probe. Every kill and pause still happens. |

The same model made one change of its own. `loads/record` takes an error for a value over the pool's limit, if segments under 32 KiB have lowered that, and then requires it. With larger segments it is unchanged. Another model read that, and found it as strict.

## Changes since `673f9e95`

That model read these as they came.

| Test | Verdict |
|---|---|
| The guard `time_out_taken_for_half_close` | As strict for B147, with the same timing and five judged rounds. The old form broke down if its pause of 0.12 s led to a change of owner. Such a round is now repeated, but only after a refusal and a counted change. So it no longer notices a few needless takeovers, which was never its job. |
| The drills `given-up-writes` and `stopped-clock` | Stricter: three more scenes, after the old ones. |
| `a_read_that_waits_its_turn…`, now two tests of the simulator | Stricter, since the old one was ignored. It allows 10% over today's bytes, where the old one allowed 7%. By [B660's figures](bugs/B660-queued-member-lags.md) the first fails without C67 or without the fix, and the second notices only the fix. |
| `a_relays_load_follows_its_clients…` | Stricter: the same two bounds, with time passing, and one more. |
| The tests of the archive, the feed and the standby | As strict. Their clients now use a gateway, since a node that is replaced on busy cores closes its own connections. No assertion, fault or time has changed. Two new tests pause a writer at the exact request. |
| `drills/history.rs`, `copies/zones.rs`, `steering` | Stricter: they only gain scenes and tests. |
| The sabotage `S23`, and the drills `behind-a-gateway` and `starved-gateway` | As strict for S23, as judged by a model. The first form, which broke S291 together with S23, was looser, and is withdrawn. The drills now wait 200 ms and write once through the gateway, and no assertion, fault or round has changed. S23 alone is caught by 9 of seeds 0 to 9, and S24, S25 and S44 by seed 0. Seed 0 passes with S290 and S291 both broken, so S23 suffices there. One case has moved: the first round no longer has a channel's first write. `given-up-writes` has that at a suspended gateway, and catches S290 and S291 each alone, but its later write goes to the owner. No scene now sends both writes through a gateway that has never written. |
| The guard `loss_forgets_receipt` (B540) | As strict, as judged by a model. It now writes another key before the owner's replies are withheld, since a channel's first write needs a round trip (S290). The faults and the final check are unchanged. In one run each, the last release applied the increment twice, and the fixed build once. The repeated write is no longer its channel's first, which B540 does not depend on. |

Another model read that one's own changes to `loads/feeds.py`, `loads/storm.py`, `loads/record` and `skewed_clock.c`. They add options, and are as strict without them.

## After 0.5.0

Each was judged from its diff by someone who had not made the change. Most asserted a rule that a fix has replaced.

| Test | Why it changed | Verdict |
|---|---|---|
| Scans that look for the lister, and three guards | Every node now lists for a nameless client (B924) | As strict for a known library. A nameless one is no longer promised each key once. |
| A scan for one hash tag | It asserted B923 | Stricter about misses. Its bound on repeats went with the promise. |
| A full pool takes deadlines | Twenty keys again, with B690 as an expected failure | **Looser:** a lasting `OOM` from the seventh key passes. It has since been made to fail if three pools in a row take under eight, and that form was not judged. |
| A node that slept through a raise | It asserted B986 | Stricter about `migrate`. No sleeper now wakes as an owner. |
| B1121's guard | It allowed the extra increment after any error | Mended to need `UNKNOWN` |
| A round that was begun; a break that outlasts the archive | They asserted B913 and B1048 | Each lost a path, and has it again. No test sees a delayed standby end its wait for a copy. |
| Four tests of hang-ups after a silence, a stall or a flush | They asserted refusals by age | As strict for safety. The half-closed pipelines pass if one try runs whole, so they cannot see B1133. |
| A write behind a slow command | The same | **Looser:** nothing shows that the later write passed the earlier one. |
| A half-close on a quiet channel | A channel's first half-closed write is now refused | **Looser,** with the promise |
| Earlier fronts | A field changed | Slightly looser: it no longer sends an old front's time. |
| Sabotages `S20.age`, `S20.later`, `S22.young`, `S291`, `S292` | Their rules have gone | The scenes stay. Nothing now breaks "a new channel is silent" alone. |
| Sabotage `S156` | Its rule changed | It is caught by a harsher drill, and the plain one need not notice. |
| The planner's helper `report` | M52 moves nothing between workers with time to spare | **Looser:** a worker that is short of processor is now always 100% busy there. |
| The drills of clocks, history, bridges and a gateway's search | New scenes | Stricter. The woken owner itself answers in only half the seeds. |

Two outside scripts disagree with the fixes. B921's needs an open write never to land, which its own words do not ask, and a second reader agreed that the outcome is right.
B979's `--drill` needs a plain `--overwrite` to wipe a promoted cluster, which now takes `--demote` first.

**Promises that were narrowed.** Scans repeat keys for more clients (P93). A write that got `UNKNOWN` is ordered only before later commands on its keys, listings and messages, as P38 said and P36 did not.
A half-closed write is refused wherever its order is unknown. A pool of two hosts has no bridges.
