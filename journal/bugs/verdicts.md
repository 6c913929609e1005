# Verdicts on the limits of 65813d0e

An outside reading of that commit listed 28 promises that had been narrowed, and every way to fail that the project had written down. Each has a verdict here, or one for each of its parts.
A model gave them from the journal, the tests and their history. It ran only what says so.

| Verdict | Means |
|---|---|
| **Fixed** | The test is named here, or in the bug's file. |
| **Impossible** | The proof is linked. |
| **Tried and failed** | Something was built, perhaps before 65813d0e, and this is left. |
| **Not reached** | Nothing was built for it. A design on paper counts as that. |

[The index](README.md) has the later bugs' present state.

## Narrowed promises

| No. | What was narrowed | Verdict |
|---|---|---|
| N1 | An abandoned write lands late (B3, B75) | **Impossible** where the hang-up is withheld: [a live client sends the same bytes](B75-timed-out-set-lands-late.md#the-argument-checked). |
| N2 | A stalled pipeline's start applies twice (B22) | **Impossible:** [RESP does not say where a pipeline ends](B22-leave-applies-twice.md#the-argument-checked). |
| N3 | Three libraries swap two commands (B23) | **Impossible** [for a client that is given several addresses](B23-write-overtakes-refusal.md#the-argument-checked). A gateway gives one. |
| N4 | A watched transaction commits unchecked (B20, B171) | **Fixed** for libraries that give their name (B203, B441; `check_watches.py`). **Impossible** for nameless ones, and redis-py with a health check and a password, [short of refusing safe clients too](B20-watch-commits-unwatched.md#the-argument-checked). |
| N5 | `WATCH` is refused to some libraries (B122, B151) | **Tried and failed:** [closing in place of refusing](B20-watch-commits-unwatched.md#keeping-watch-for-them) failed plain transactions. It is now wider, for N4's sake. Celery still needs `unguarded-watch`. |
| N6 | A disk lost in `migrate`; disks that go back | **Impossible:** [B16](B16-disk-lost-during-a-migration.md#the-indices-are-copied-at-once) and [K6](K06-rollbacks-that-nobody-saw.md) each give two histories that leave the same disks. |
| N7 | Another nameless pool; a pool of one copy splits | The split is **fixed** (B211; the drill `mixed-copies`), unless no member is at its recorded address. The other is **impossible:** [the node sees the same](../naming-a-pool.md#requiring-a-name-reconsidered). |
| N8 | A cluster follows its copy (B190) | **Fixed** where a node has any evidence (`pool/clones.rs`). **Impossible** [where the copy looks like a real move](B190-a-clone-displaces-its-original.md#what-no-server-can-prevent). |
| N9 | Errors in joins and leaves | **Tried and failed:** B49, B56, B57, B77, B121, B161 and B173 were each narrowed, and still show. B76, B153 and B168 are **not reached.** Valkey Cluster fails alike in [B56](B56-join-fails-pipelines.md), [B57](B57-leave-on-ipv6.md), [B76](B76-quiet-go-redis-after-leave.md), [B153](B153-join-hangs-scanning-glide.md) and [B168](B168-overlapping-leave-fails-node-redis.md). |
| N10 | A rolling restart closes direct connections | **Tried and failed:** serving a slot that had come back [swapped writes](B23-write-overtakes-refusal.md). M11 only makes the close fall between requests more often. |
| N11 | A waiting request delays those behind it; an unreachable node costs a time-out | The first is **impossible:** RESP matches replies to requests only by their order. The second is **not reached.** |
| N12 | One memory node fails while owners are cut off from another (B70, B160) | **Not reached.** |
| N13 | A stop beside an unrepaired old disk (K19) | Two cases are **fixed** (the drill `old-disk-then-loss`). The third was **tried and failed:** [taking equal hashes for equal keys](K19-simulator-seeds.md#seed-64800654) loses keys. |
| N14 | Atomic only within a slot | **Not reached.** It concerns only the five commands that may span slots. |
| N15 | A full disk stops a node on ZFS and some btrfs (B82) | **Not reached.** [No call reserves that space](B82-later-full-disk-stops-node.md), but nothing shows that the node must exit. |
| N16 | A gateway's subscribers are disconnected | **Not reached.** [B235](B235-celery-runs-twice.md) weighs the options. |
| N17 | Reads ahead of a write get `UNKNOWN` | **Fixed** (S25; `a_lost_answer_is_no_error_for_a_transaction_or_a_long_read_or_one_ahead_of_a_write_that_fails`). **Not reached** if that write is itself refused or in doubt, or the pool is full. |
| N18 | Time without CPU counts towards no limit | **Not reached.** |
| N19 | `TRYAGAIN` with slow disks and a paused memory node (B187) | **Fixed** for values of 1 KB (`slow_syncs_refuse_puts`). **Not reached** for 10 KB. |
| N20 | An empty hash; staging keys; a missing `expired` | **Fixed:** B200, B340, and `a_key_that_is_written_just_after_its_deadline_is_announced_as_expired_first`. |
| | `PUBLISH` returns 0 in scripts | **Fixed** ([B421](B421-script-publish-counts-nobody.md)). |
| | 100,000 members a command | **Fixed** for listings, samples, most trims and groups (B264 to B266, B290). **Not reached** for the rest. |
| N21 | Large commands delay other keys; a waiting script holds its slot | **Not reached.** The largest trims, which used to be refused, delay them by 100 ms. |
| N22 | `OOM` at half full on few cores | **Fixed** (`a_slow_cycle_keeps_its_room_from_puts_and_is_no_full_pool`). |
| | A stalled repair | **Fixed** where puts took its room (B251). **Not reached** for a pool that was already brimful. |
| | Deletes that wait (B34, B37) | **Tried and failed:** larger reserves [cut the refusals from 39% to 8%](B37-full-pool-refuses-deletes.md). [B247](B247-removals-wedge-a-full-pool.md) has a further try. |
| | A deleted value does not fit again (B35) | **Tried and failed:** [claiming one more segment](deleted-value-does-not-fit-again.md) only moved the edge. |
| | `OOM` over 87% live | **Not reached.** |
| N23 | Clients queue beyond capacity | **Tried and failed:** [earlier deferral](../overload.md#a-backlog-that-grows) kept two thirds prompt with 100 connections, and none with 30. |
| | Waits of 0.2 to 0.9 s | **Tried and failed:** they are [traced to the cleaner's syncs](../steady-cleaning.md#waits-of-up-to-a-second-under-heavy-writes), and only a little shorter. |
| | A repair doubles p99 | **Tried and failed:** [pacing by appends](../repair.md) gained nothing. |
| N24 | A half-close stops a flush (B158) | **Tried and failed:** [the fix lost data](B158-half-close-stops-flush.md), and was undone. |
| | What is left of B42, B46 and B118 | **Not reached.** |
| N25 | The shrink from 96 nodes to 24 (B123) | **Tried and failed:** [a second cause is mended](B123-shrinking-waits-longer.md#one-slice-a-turn-m13), but a run on a starved host still waited 6.0 s. |
| | Nodes that are cut off together (B116, B156) | **Not reached.** |
| N26 | A standing order ignores a hung disk; a node does not rejoin | **Fixed** (B250 to B252, B254). **Not reached** for a node that returns while members change. |
| | `export --follow` exits after a gap | **Tried and failed:** [carrying on lost data in three ways](../export.md#why-it-was-dropped). |
| | A node that shares its core | **Not reached.** |
| N27 | A death in `add-memory` bars a second copy (B133) | **Not reached.** |
| N28 | A leave has no time limit; a thread needs 768 MiB | **Not reached.** They are the costs of B49's and B42's fixes. |

## Lost data, wrong answers and security

| What | Verdict |
|---|---|
| B190; B20 and B171; B103, B15 and K9; B16 and K6; B22; B23; B158 and B46 | As N8; N4; N7; N6; N2; N3; N24. |
| B3 and B75, also at a gateway behind a proxy or full buffers | As N1. |
| The empty hash, the missing `expired`, `PUBLISH` in a script, staging keys | As N20. |
| Damage looks like the journal's end | **Fixed** (B212). |
| An import misses an early eviction, or stores a stale map | A reset that hid the count is **fixed** (B217). The rest, which is only suspected, is **not reached.** |
| A deleted key came back in 1 of 9 restores | B1's last case is **fixed** (`a_restore_does_not_undo_a_return_to_the_old_state_around_a_crash`). That run was never traced to it. |
| With time-outs of 200 ms, 65 operations applied twice | **Not reached.** |
| `BITFIELD SET` with `SAT` and −2^63 | **Not reached,** on purpose. Run again, Valkey stores the greatest number, and Tenure rightly the least. The manual now lists it. |
| `EVAL_RO` runs a `#!lua` script without `no-writes`; `MULTI` queues a wrong `SCRIPT` subcommand | **Not reached.** Run again, both still differ from Valkey. |
| A refusal wrongly blames space (B144) | **Tried and failed:** [5 of 768 writes](B144-slow-pool-blamed-on-space.md) still get those words. |
| `OOM` in a half-full pool | As N22. |
| `status` counts a refusing partition as served; `check` exits 1 under load | [One cause](check-gives-up-under-load.md) of the second is **fixed.** The rest is **not reached.** |

## Hangs and stops that were only leads

| What | Verdict |
|---|---|
| All partitions stalled at a restart (seed 9301) | **Not reached.** Four more tries did not repeat it. |
| Waits of 5 to 19 s in full pools, and over 5 s in `order_chaos` | **Not reached.** |
| Three faults at once; two silent cuts | **Not reached.** |
| A slow join beside a distant memory node; a handover of 22 s | **Not reached.** |
| `UNKNOWN` around drains; go-redis's errors at leaves; a scan's `TRYAGAIN` | **Not reached.** |
| Large forwarded writes | `UNKNOWN` is **fixed** (`a_write_forwarded_to_a_node_that_goes_silent_is_applied_once_by_its_heir`). Floods' `TRYAGAIN` is **not reached.** |
| Deferred windows wait 7 rounds | **Not reached.** |

## The rows of the known issues

| What | Verdict |
|---|---|
| B56, B57, B76 and B168; B77 and B161; B153; B121; B49 and B173 | As N9. |
| A rolling restart | As N10. |
| Refused watches; a Celery worker that stops for one | As N5. |
| `UNKNOWN` for reads, on the any-key port and at a gateway | As N17. For a write with no owner in 2.5 s, **not reached.** |
| `TRYAGAIN` with slow disks | As N19. |
| A shared core; `export --follow` after a gap; the standing order | As N26. Copying a changed collection in part is **not reached.** |
| 100,000 members; their delays; a waiting script | As N20 and N21. |
| Overload; a repair's p99; waits of 0.2 to 0.9 s | As N23. |
| `OOM` at half full, and over 87%; B35; the stalled repair; B34 and B37 | As N22. |
| A large write or a takeover's backlog delays other keys (K23) | **Not reached.** [Two designs](K23-large-write-holds-partition.md) were not built. |
| B123; B116; B156 | As N25. |
| Leaves after a draining memory node died (K20) | **Not reached.** It [was not reproduced](B49-leaver-drops-its-keys.md#k20-was-not-reproduced). |
| B42; B118 and B158; B46 | As N24. |
| 80 threads on two cores (K14) | **Tried and failed:** [no variant helped](../starved-workers.md). |
| A second memory node restarts too soon (B70, B160) | **Tried and failed:** [suspending seats](B70-restart-while-one-is-down.md) leaves the first 2 or 40 s. B160's second cause is **not reached.** |
| A node that no client reaches keeps its keys (B51) | **Not reached.** |
| 15% of packets lost (K13) | **Tried and failed:** [moving keys off lossy nodes](../flapping-links.md) cannot help when all are lossy. |
| Every disk stalls (K21) | **Impossible:** [any bounded journal loses to a longer stall](K21-every-image-stalls.md). |
| K19; B82; B133 | As N13; N15; N27. |

## What only the journal had

| What | Verdict |
|---|---|
| A damaged receipt and a fast clock run a write twice | **Fixed** ([B330](B330-damaged-receipt-runs-twice.md)). A case with a third fault is **not reached.** |
| A write that waited in its socket passes for young | **Not reached.** |
| A first request, or one on an evenly slow link, lands late | As N1. |
| Two renamings both succeed | **Fixed** (B310). |
| Two snapshots of an unnamed pool second each other | As N6. |
| Both copies go to the only zone that has room | **Not reached.** |
| A stalled channel is given up too late to repeat its writes | **Not reached.** |
| An evening collapsed, with 240,497 failed requests | **Tried and failed:** [three faults of balancing were mended](../standing-still.md#slowness-that-strikes-all-in-turn), but moves were not the cause. |
| A new planner resigns on slow links | **Not reached.** |
| Waits of 1 to 3 s after a memory node's kill | **Not reached.** They [did not recur](../repair.md). |
| All nodes stalled after a frozen one woke | **Not reached.** A like stall [came only while the host withheld CPU](../evening-events.md#on-a-quiet-host). |
| A deep pipeline is taken for an overload | **Not reached.** |
| A gateway's lone write waited 8.8 s for its error | **Not reached.** |
| An outside load missed its p99 through faults | **Not reached.** |
| 110 moves a second with no event | **Not reached.** Those three faults may explain it. |
| Damaged graves lose their space; stranded space after 1,000 kills | **Not reached.** |
| The tools keep every page's place; a returning member reads the whole pool | **Not reached.** |

## Caveats on the manual's other pages

| What | Verdict |
|---|---|
| `repair --lost` misses the very last writes | **Fixed** (B202). **Impossible,** without a second sync for each write, [for a device that goes back while all witnesses die](B202-the-order-erased-the-only-copy.md). |
| Damage to the last batch, with a crash within 100 ms | **Fixed** for a crash of the process (B212). **Impossible** for a power cut: [the bytes are those of a torn write](B212-damage-taken-for-the-journals-end.md). |
| `accept-loss` takes keys back, and removes whole collections | The first is **impossible:** no disk has those writes. Keeping part of a collection is **not reached.** |
| `import --follow` cannot notice an idle writer | **Impossible:** until it writes, it sends what a reader does. |
| `BLPOP` loses a job if the connection breaks | **Impossible:** RESP has no acknowledgement, so giving it out again could run it twice. |
| `unguarded-watch` can lose updates | As N4 and N5. |
| An unanswered script's messages may not be sent | **Not reached.** |
| Celery runs a task twice, or misses a result | **Fixed** for the manual's set-up (`celery_runs_twice --manual`). [The rest](B235-celery-runs-twice.md) is **not reached.** |
| Side effects and four classes have no events | **Fixed** (B233). The classes `m`, `e` and `d` are **not reached.** |
| A field's expiry, or a change to a group, aborts a `WATCH` | **Not reached.** |
| Scans leave out names that look like a numbered database's | **Fixed** (B238). |
| `DBSIZE` and `check` count inexactly | **Not reached.** |
| An unfinished export holds part of a transaction | **Not reached.** |
| At a gateway, later requests pass a retry | **Not reached.** |
| An ACL file without `default` | **Fixed** ([B407](B407-acl-file-leaves-default-open.md)). |
| A gateway's password reaches all data; Lua is C; a socket's mode | **Not reached.** |
| A leave has no limit; overload refuses nothing | As N28 and N23. |
| A full pool refuses scattered removals | **Not reached.** [B247](B247-removals-wedge-a-full-pool.md)'s fix rests on it. |
| A flush under one tag takes minutes, and stops at a close | **Not reached,** and as N24. |
| A restarted member has no vote | **Not reached.** |
| `export --follow` fails after a pause or lag | As N26. |
| Clients of one address share a relay; costly reads get none | **Not reached.** |
| The deployment files have never run; the leave of 70 machines was not repeated | **Not reached.** |

## Limits that followed a failure

| Commit | Verdict |
|---|---|
| eb5f0366 | As N1 to N4, and N6. |
| 5121cd28; b0da91b6 | As N1; as N1, N19, N22 and N24. |
| 615b96a8, f77b8aab | As N7 and N8. |
| d76200b5, 926d5010, 8c135a9c, a8eeacb6 | As N10, N22 and N23. |
| dbd5559f | As N17. For writes it is **fixed** (B201). |
| c526d217, 2ff56958; 8c6d3445 | As N18; as N21. |
| a03b3036; 3ce809ad; d35bfb90 | **Fixed** before 65813d0e: by 6004a8ef; [in its file](a-clone-erases-a-disk.md); by 55092e45. Their tests were not checked here. |

## Eased tests

This is a model's review. It wrote none of these tests, and ran none. It read each change that has a commit beside it, and otherwise went by [the earlier reviews](../changed-tests.md).

| Test | Was the old one wrong? | Verdict |
|---|---|---|
| The rotation under overload | No. | **Fixed:** `most_is_prompt_after_ten_seconds_though_clients_drop_nothing` is no longer expected to panic, and is otherwise unchanged. |
| A lone node may answer `TRYAGAIN`, in `forwarding`, `libraries` and `refusals` | In part. It allowed a redirect to the same node, which [made scans miss every key](B126-redirect-to-itself.md). But it was right to forbid an error in a planned leave. | **Tried and failed:** a pause of 100 ms did not make that redirect safe. |
| The audit's collections (4dfbad15) | Yes. It took 20 MB of a fixed pool each second, so a slow run got a true `OOM`. The checks and faults are the same. But a larger pool would have kept the load, which is now a fifth of the groups. | A replacement that is as strict is **not reached.** |
| `BITFIELD` beside Valkey | Yes: it demanded Valkey's overflow. The skip is wider than that, since `INCRBY` and unsigned fields agreed when tried. | **Fixed,** as the test was wrong. |
| Ranges of names with `LIMIT` | Yes. Among different scores such a range is undefined. Equal scores are still compared. | **Fixed,** as the test was wrong. |
| The cost of a search (0693636a) | No. It gained a second way to wait, and raised the bound by two round trips for both. The first way should have kept its own. | **Not reached.** |
| The nearest few (397bd1eb) | Not shown. Pages are a fair measure of the work, but nothing explains a fifth in place of a tenth. | **Not reached.** |
| The manual's list of commands | Yes. It failed for a name that was documented with its arguments, or on the tools' page. Every command must still be named. | **Fixed,** as the test was wrong. |
| A model's read-back (4e068cdf) | Yes. It checks values, and needed 30,720 cold reads within 2 s on any machine. Each must still be right at the first try. | **Fixed,** as the test was wrong. |
| `nodes-in-turn`, which has K19's seed, and six others that had been eased | No. | **Fixed:** all were restored. K19's last case has no test. |
| `eighty_workers_on_seven_members_survive_faults_of_both_kinds` (K14) | It was not eased: ac2081e6 added it as ignored. It is right, and fails on two cores. | Running it in CI is **not reached.** |
| Two large models of seats, and the crash at every step of a migration | They were not eased: 21837313, 986cb0e9 and 0a3c76dc added them as ignored, for their length. | Running them in CI is **not reached,** as for power cuts and cut links. |
| `a_rollback_that_outlives_every_witness_is_not_served` | It was not eased. It shows K6. | As N6. |
| B169's and B172's scripts; a write between threads; the planner's windows; two scripts that judged nothing | Obsolete: each lost its mechanism, or has a stricter successor. | **Fixed.** |
| B15's and B103's expected panics | No. Their successors left out a case each. | **Fixed:** `an_unnamed_pool_at_the_addresses_of_another_with_its_secret_is_not_served` and `mixed-copies` have those. |
| An import of an unknown type | No. | **Not reached.** |
| Two lost disks after a cut | Yes. It met three faults by chance, which was never promised. | **Fixed,** as the test was wrong. |
| Tests that failed now and then | [Their causes](../steady-tests.md) were mended with the limits unchanged. | **Fixed,** but for those of [B406](B406-tests-assume-a-quick-machine.md). |
