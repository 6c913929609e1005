# Bugs

This is the state of each bug from B190 on. Older ones have their files here too, and the open ones among them are in [the known issues](../../docs/known-issues.md).
B200 to B297 come from outside testing of 65813d0e, and B500 to B529 from that of 513b6629. B350 to B368 come from independent testing of the work after it, and B390 on from more such testing, from attempts to break the fixes, or from CI.
B900 to B998 come from outside testing of 0.5.0. Later testing found these:

| Part | Build | Finds | Of those, caused by a fix |
|---|---|---|---|
| The core, by a recorded load | 0.5.0 | 8: B1000 to B1007 | |
| Clients and connectors | 0.5.0 | 8: B1020 to B1027 | |
| The operator's tools | 0.5.0 | 12: B1040 to B1051 | |
| The archive, rewinds and promotions | The first fixes | 11: B1110 to B1119, B1081 | B1110, B1113 in part, B1114, B1116, B1118, B1081 |
| Bridges, watches and messages | The first fixes | 5: B1120 to B1124 | B1124 |
| Writes that were given up | The first fixes | 6: B1130 to B1135 | B1130 to B1132, B1134 |

## Open

| Bug | What happens | State |
|---|---|---|
| [B275](B275-functions-wait-for-another-node.md) | One node's failure delays or fails `FCALL` on every key | Designed, not built: it needs a new level |
| [B401](B401-reading-scripts-write-receipts.md) | Scripts with long replies that only read make a small pool answer `OOM` | Tried and undone |
| [B402](B402-long-replies-take-the-reserve.md) | In a full pool, writes with long replies stall others' deletes | Tried and failed |
| [B403](B403-full-pool-refuses-large-getdel.md) | A full pool refuses `GETDEL` of 4 MB through a gateway | Not reached |
| [B408](B408-repair-refuses-puts.md) | A small pool within the sizing rule answers `OOM` during a repair | Not reached |
| [B457](B457-stores-pass-the-budget.md) | Commands that store 100,000 long members pass the budget | Not reached |
| [B458](B458-counting-scripts-use-up-interpreters.md) | Scripts that use `PUBLISH`'s result are slow, and use up the interpreters | Caused by B421's fix, which stays because that bug was worse |
| [B508](B508-scan-repeats-after-restarts.md) | After a rolling restart, a cluster client's scan repeats every key | Ending the repeats loses keys for clients with older maps |
| [B542](B542-tagged-scan-repeats.md) | A scan of every node for one hash tag repeats its keys | Caused by B507's fix. Ending the repeats brings that back |
| [B583](B583-pending-segments-stay.md) | An owner keeps a few segments that it never uses | Seen in one seed, and not traced |
| [B631](B631-no-moves-under-overload.md) | An overloaded, uneven fleet is not levelled | Fixed, except near full capacity |
| [B632](B632-moves-take-a-minute.md) | At full size, a doubling takes over 20 s, and a shrink up to 90 | Now 8 and 9 s. The aim is 3 |
| [B675](B675-live-nodes-are-taken-over.md) | On rented machines, live nodes are taken over | B944 was a cause. Not run again at full size |
| [B680](B680-gaps-at-full-rate.md) | Heavy writes leave gaps in the archive | Three causes fixed. A flood into a small pool can still do it |
| [B972](B972-expiry-bars-a-rewind.md) | A rewind leaves keys that expire meanwhile, or whose fields do | Not reached |
| [B1049](B1049-rewind-undoes-a-delete.md) | A rewind brings back a key whose `DEL` found nothing while it ran | Not built: the log has no trace of it |
| [B1080](B1080-rewind-after-loss-revives-deleted-keys.md) | After an accepted loss, a rewind brings back keys that were deleted since | Not built: nothing records what was lost |
| [B690](B690-full-pool-stops-taking-expire.md) | A full pool can stop taking `EXPIRE` for good | Traced. No small change cures it |
| [B755](B755-standby-exits-at-its-start.md) | `tenure standby` exited within seconds of its start, beside a killed node | Seen once, and not traced |
| [B810](B810-roomy-pool-says-it-is-full.md) | A nearly empty pool once answered `OOM` | Not traced |
| [B790](B790-a-busy-connection-falls-behind.md) | Where reads are slow, a busy connection falls behind | Known by arithmetic |
| [B792](B792-relief-never-rests.md) | On uneven machines, partitions move all the time | B942 was a cause. Not run again at full size |
| [B944](B944-a-hold-up-takes-the-grace.md) | A hold-up of 200 ms takes away a node's grace | Rarer. It still showed in two runs of three, on busy cores |
| [B1100](B1100-a-silent-zone-is-noticed-late.md) | On a slow network, a zone that falls silent is noticed late | Known from the code, and not traced |
| [B794](B794-probes-count-as-misses.md) | `keyspace_misses` counts reads that no client sent | Known from the code |
| [B1000](B1000-busy-connection-stays-refused.md) | After an outage, a gateway refuses the writes of a shared connection for as long as it stays busy | Traced by the code |
| [B1002](B1002-word-waits-behind-long-order.md) | On a narrow link that carries values of megabytes, a gateway's contended write is never answered | Traced by the code |
| [B1004](B1004-slow-write-stops-other-partitions.md) | A write that takes seconds makes its gateway's writes to other partitions of that node wait, and fail | Traced by the code |
| [B1005](B1005-waiting-writes-stop-a-channel.md) | Megabytes of writes that wait for a slow script stop all of a gateway's requests to that node | Traced by the code |
| [B1006](B1006-long-reads-restart-a-script.md) | Others' pipelines of a long read and a write make a gateway's slow script begin again, until it is refused | Traced by the code |
| [B1007](B1007-closed-lane-waits-for-one-write.md) | One such pipeline stops a gateway's whole partition until a slow script there has ended | Traced by the code |
| [B1020](B1020-counted-message-is-dropped.md) | `PUBLISH` can count a subscriber that is unsubscribing, and never gets the message | Traced by the code |
| [B1021](B1021-transaction-of-calls-deposes-node.md) | A transaction of 40,000 `FCALL`s among 128 libraries gets its node taken over | Traced by the code |
| [B1022](B1022-loaded-database-refuses-writes.md) | Loading a numbered database over a distant pool can get `TRYAGAIN` | Traced by the code |
| [B1024](B1024-largest-field-is-refused.md) | A hash's field holds up to 12 bytes less than 4 MiB | Traced by the code |
| [B1027](B1027-blocked-group-name-stops-front.md) | A blocking `XREADGROUP` of thousands of streams, with a group's name of megabytes, stops its node for seconds | Traced by the code |
| [B1131](B1131-readers-refuse-a-half-close.md) | A half-closed write is refused for commands that write none of its keys | In the manual |
| [B1132](B1132-upgrade-refuses-half-closes.md) | Beside 0.5.0, scans get half-closed writes refused | Until the upgrade has ended |
| [B1133](B1133-half-closes-narrow-the-door.md) | After three half-closed clients, an idle node cuts the next ones short | Designed, not built |
| B945 | A connection gets 192 reads a round trip | Not reached. Outside testing of 0.5.0 found it, and its script says how |
| B947 | `MGET`s over several slots can stop a gateway long after their clients have left | Not reached. Outside testing of 0.5.0 found it, and its script says how |
| B948 | Abandoned `DBSIZE`s make others' `GET` and `SET` fail | Not reached. Outside testing of 0.5.0 found it, and its script says how |
| B949 | Many `DBSIZE`s at once can take gigabytes | Not reached. Outside testing of 0.5.0 found it, and its script says how |
| B950 | One client that keeps hanging up makes a new gateway admit less of the others | Not reached. Outside testing of 0.5.0 found it, and its script says how |
| B951 | A distant pool that is being cleaned takes 40% fewer puts than with 0.4.0 | Not reached. Outside testing of 0.5.0 found it, and its script says how |
| B952 | Without a zone, reads take two to three times as long | Not reached. Outside testing of 0.5.0 found it, and its script says how |
| B955 | One client that keeps replacing a large collection can fill the pool | Not reached. Outside testing of 0.5.0 found it, and its script says how |
| B956 | In a full pool, a consumer group cannot read | Not reached. Outside testing of 0.5.0 found it, and its script says how |
| B957 | With a memory node down, a full pool of small values can take no delete or flush | Not reached. Outside testing of 0.5.0 found it, and its script says how |
| B958 | At the manual's sizes, writes get `OOM` while the standing order repairs a zone | Not reached. Outside testing of 0.5.0 found it, and its script says how |
| B959 | After larger memory nodes are added, the sizing rule does not cover an outage | Not reached. Outside testing of 0.5.0 found it, and its script says how |
| B960 | Hashes that are overwritten take 1.4 times what the sizing rule says | Not reached. Outside testing of 0.5.0 found it, and its script says how |
| B961 | A long key is stored again with each piece of its value | Not reached. Outside testing of 0.5.0 found it, and its script says how |
| B973 | One expiring field makes the standby rewrite its slot's large collections | Not reached. Outside testing of 0.5.0 found it, and its script says how |
| B974 | A burst of large writes can leave a gap in the archive, in a pool with room | Not reached. Outside testing of 0.5.0 found it, and its script says how |
| B975 | An archive on a full volume is never pruned | Not reached. Outside testing of 0.5.0 found it, and its script says how |
| B976 | A killed archiver leaves values in a folder for good | Not reached. Outside testing of 0.5.0 found it, and its script says how |
| B977 | An archiver that is taking over exits if the store fails | Not reached. Outside testing of 0.5.0 found it, and its script says how |
| B978 | An archiver's memory grows with the fleet, past its limit | Not reached. Outside testing of 0.5.0 found it, and its script says how |
| B980 | An archiver that restarts in an outage of its store raises no page | Not reached. Outside testing of 0.5.0 found it, and its script says how |
| B992 | One Celery producer turns a gateway's restart into a stop of 6 s | Not reached. Outside testing of 0.5.0 found it, and its script says how |
| B993 | With two memory nodes down, compute nodes and gateways stay ready, and count no partition as unserved | Not reached. Outside testing of 0.5.0 found it, and its script says how |
| B996 | A leave ends a redis-py cluster client's subscription for good | Not reached. Outside testing of 0.5.0 found it, and its script says how |
| B998 | `tenure costs` names no user for `PUBLISH` | Not reached. Outside testing of 0.5.0 found it, and its script says how |
| [B1047](B1047-going-back-miscounts-database-0.md) | After going back to 0.4.0, `DBSIZE` counts a database that was first used since | Traced by the code |
| [B1051](B1051-large-database-bars-backups.md) | No backup starts if `DBSIZE` takes over 6 s | Traced by the code |

## Partly fixed

| Bug | What happened | What is left |
|---|---|---|
| [B190](B190-a-clone-displaces-its-original.md) | A cluster follows a clone of itself | The rest is [an assumption](../assumptions.md) |
| [B202](B202-the-order-erased-the-only-copy.md) | The standing order erases the only disk that has some acknowledged writes | The rest is [an assumption](../assumptions.md) |
| [B219](B219-leave-applies-twice.md) | A planned leave, or a gateway's clean stop, makes default ioredis apply writes twice | The rest is [an assumption](../assumptions.md) |
| [B224](B224-time-repeats-in-scripts.md) | `TIME` has only milliseconds, so a sliding-window limiter of 100 admits over 1,200 | The rest is [an assumption](../assumptions.md) |
| [B247](B247-removals-wedge-a-full-pool.md) | Pops, or mere reads, leave a full pool stuck for good: `DEL` and `FLUSHALL` fail | The cause is fixed. A reserve for deletes, and recovery of a wedged pool, [were tried and failed](../../experiments/reserve-for-deletes.patch). [A second try](../../experiments/overdraft-for-deletes.patch), which covers B401 and B402 too, is not fully tested. The drill that it failed was itself wrong |
| [B263](B263-bullmq-cannot-finish-jobs.md) | BullMQ can finish no job once `removeOnComplete` meets a backlog | Not beyond 130,000 jobs |
| [B264](B264-short-trim-refused.md) | A capped stream refuses every `XADD`, and a short trim fails where a longer one works | Not for a trim that fits in no way |
| [B266](B266-group-cannot-be-destroyed.md) | A group with 600,000 pending entries cannot be destroyed | `DELCONSUMER` still has a limit |
| [B271](B271-slow-gateway-starves-others.md) | One gateway on a slow link makes a node's other readers wait 15 s | Not for one reply of over 48 MiB |
| [B283](B283-full-pool-refuses-hdel.md) | A full pool refuses `HDEL` on old hashes | Not for hashes of a megabyte in a small pool |
| [B293](B293-import-gives-up-on-long-read.md) | `import` cannot copy a collection that takes over 6 s to read | Not for streams, or collections that keep changing |
| [B406](B406-tests-assume-a-quick-machine.md) | Tests that assumed a quick machine | Six tests still fail when their nodes have a small part of a core. Two failures did not repeat |
| [B423](B423-waiter-of-two-keys-passes.md) | A client that waits for two keys passes an earlier one | Not if a push comes during its try |
| [B444](B444-celery-exits-after-outage.md) | A Celery worker exited for good after an outage of 5 s | Not for a worker with a write in flight |
| [B529](B529-full-pool-refuses-expire.md) | A full pool refused `EXPIRE`, and `status` did not say that it was full | A run of them can still get `OOM` |

## Fixed

B194, B356, B362 and B366 went with `export --resume`, which was dropped.

| Bug | What happened |
|---|---|
| [B193](B193-import-from-itself.md) | An import from its own destination |
| [B194](B194-resume-erases-a-standby.md) | A resumed export erases a standby |
| [B195](B195-a-plain-copy-damages-its-original.md) | A copy of a pool's directories damages the original |
| [B196](B196-read-past-a-deadline.md) | A key is read past its deadline after a clock steps back |
| [B200](B200-new-field-inherits-deadline.md) | A new field takes the deadline of a hash whose fields had all expired, and is deleted with it |
| [B201](B201-long-reply-is-lost.md) | Through a gateway, a pop with a long reply loses its element when one compute node is killed |
| [B203](B203-node-redis-commits-unwatched.md) | Default node-redis commits a watched transaction unchecked when its gateway dies |
| [B204](B204-denied-name-loses-watch.md) | A client named `watch:…` commits unchecked if its user may not run `CLIENT` |
| [B205](B205-refused-function-is-overtaken.md) | A refused `FCALL` is overtaken by later writes, and a refused `EXEC` with one drops its watch |
| [B206](B206-restore-deletes-functions.md) | `restore` and `export` delete the destination's own functions |
| [B207](B207-only-missing-skips-functions.md) | `restore --only-missing` leaves out all functions, and exits 0 |
| [B208](B208-import-from-tenure-skips-databases.md) | `import` from a Tenure leaves out databases 1 to 15, and exits 0 |
| [B209](B209-a-copy-ruins-its-original.md) | A copy of a pool displaces or corrupts the original, also where the manual says that it cannot (B190) |
| [B210](B210-old-directories-win.md) | Compute nodes leave the disks in `--pool` for old copies at their former addresses |
| [B211](B211-twins-split-one-copy.md) | A pool of one copy splits when two copies of a directory start together (B103) |
| [B212](B212-damage-taken-for-the-journals-end.md) | Damage over a journal's last batches is taken for its end, with no word |
| [B213](B213-deaf-on-an-isolated-node.md) | Subscribers of an isolated node miss messages, and stay connected |
| [B214](B214-events-stop-after-restore.md) | Subscribers miss events after `restore --overwrite` |
| [B215](B215-refused-library-breaks-old-one.md) | A failed `FUNCTION LOAD REPLACE` removes the old functions |
| [B216](B216-import-mixes-up-prefixed-keys.md) | `import` mixes up keys that look like a numbered database's, and exits 0 |
| [B217](B217-import-misses-swap-after-reset.md) | `import --follow` misses a `SWAPDB` behind `CONFIG RESETSTAT`, and exits 0 |
| [B218](B218-epochs-run-out.md) | The 766th `accept-loss` leaves a pool that can never be served |
| [B220](B220-subscriber-writes-twice.md) | A node's death applies a subscriber's writes twice |
| [B221](B221-stop-cuts-blocked-pipeline.md) | A clean stop cuts a pipeline that ends in a blocking command, and its writes apply twice |
| [B222](B222-go-redis-resends-pipeline.md) | After an outage of 3 s, go-redis applies a pipeline's writes twice through a gateway |
| [B223](B223-saved-transaction-says-try-again.md) | A saved transaction with a `PUBLISH` says `TRYAGAIN … nothing was changed` |
| [B225](B225-read-fails-next-write.md) | Through a gateway, a valid write fails for the reads ahead of it |
| [B226](B226-dbsize-counts-other-databases.md) | `DBSIZE` is wrong while another database is written |
| [B227](B227-deletion-lands-after-final-error.md) | A `DEL` over several slots is told that it will not be applied later, and then is |
| [B228](B228-refused-setting-takes-effect.md) | `CONFIG SET` is told that nothing changed, and the setting has changed |
| [B229](B229-message-passes-refused-write.md) | A `PUBLISH` goes out although the write before it was refused |
| [B230](B230-abandoned-load-lands-late.md) | An abandoned `FUNCTION LOAD` undoes its client's later `FUNCTION DELETE` |
| [B231](B231-null-while-out-of-reach.md) | A blocked client gets null while its key is out of reach, even if it has a job |
| [B232](B232-expired-overtakes-writes.md) | A key's `expired` overtakes the events of its earlier writes |
| [B233](B233-events-differ.md) | Twenty cases have false or missing events, and the catalog has its own |
| [B234](B234-publish-counts-nobody.md) | `PUBLISH` and `PUBSUB NUMSUB` count no subscriber during a move |
| [B235](B235-celery-runs-twice.md) | Celery runs tasks twice when any node dies, despite the manual's remedy |
| [B236](B236-limited-trim-never-trims.md) | `MAXLEN ~` with a `LIMIT` under 100 never trims |
| [B237](B237-failed-watch-commits.md) | A `WATCH` that gets `CROSSSLOT` does not spoil its transaction |
| [B238](B238-two-names-one-key.md) | Two names are one key in a numbered database |
| [B239](B239-read-in-wrong-protocol.md) | A read is answered in the wrong protocol after its owner fails |
| [B240](B240-lua-differs.md) | Lua differs from Valkey's in seven ways that the manual does not list |
| [B241](B241-geo-misses-the-edge.md) | Geo searches miss members at longitude 180 |
| [B242](B242-subscribers-have-no-type.md) | `CLIENT KILL TYPE normal` closes subscribers |
| [B243](B243-catalog-is-a-key.md) | A user that may not change libraries rewrites them, and so runs its code as other users |
| [B244](B244-half-of-the-access.md) | `HGETEX` and three stream commands need only half of the access that they use, as in Valkey |
| [B245](B245-request-breaks-channel.md) | One request within the limits breaks the channel that all of a front's clients share |
| [B246](B246-listing-crashes-gateway.md) | One pipeline with `TENURE.SCAN` makes a gateway panic if its owner fails |
| [B248](B248-expired-fields-keep-their-room.md) | Expired fields are never removed in bulk. They fill the pool, and bar reads |
| [B249](B249-the-order-slept-after-a-power-cut.md) | After a power cut that kills one memory node, the standing order never acts |
| [B250](B250-a-third-node-never-rejoined.md) | In a pool of three, a node that was given up never rejoins |
| [B251](B251-puts-took-the-room-of-a-repair.md) | A node does not rejoin if the pool fills during its repair |
| [B252](B252-the-order-kept-a-hung-disk.md) | The order keeps a hung disk, and gives up its sound partner |
| [B253](B253-idle-runs-on-a-stopped-node.md) | While an added node is down, another machine's reboot stops keys |
| [B254](B254-an-empty-and-smaller-node.md) | A node that returns empty and smaller is neither replaced nor given up |
| [B255](B255-a-damaged-copy-beat-a-sound-one.md) | A partition stays down as damaged, though one copy is sound |
| [B256](B256-paused-forwarder-keeps-room.md) | Nodes that pause while they forward large writes hang the owner's other callers |
| [B257](B257-gateway-follows-stale-node.md) | A gateway goes on following a node that has lost the keepers |
| [B258](B258-full-node-refuses-gateways.md) | A node that is full of clients refuses gateways, and keeps its keys |
| [B259](B259-patterns-stop-a-gateway.md) | Beyond 8,192 patterns in the cluster, a gateway's subscribers and blocked clients hang |
| [B260](B260-wrong-type-swallows-wake-ups.md) | One waiter's `WRONGTYPE` stops the other waiters of its list |
| [B261](B261-blocked-subscriber-hears-nothing.md) | A RESP3 subscriber hears nothing while it is blocked |
| [B262](B262-subscribe-never-answered.md) | With no node up, `SUBSCRIBE` is never answered |
| [B265](B265-hash-cannot-be-listed.md) | A hash of a few hundred large fields cannot be listed |
| [B267](B267-readers-hold-up-cut-over.md) | The cut-over of `export --follow` never ends while hashes with expiring fields are read |
| [B268](B268-patterns-stall-node.md) | Pub/sub stalls a node for up to 10 s, or gets it deposed |
| [B269](B269-msetex-with-events-stops-node.md) | One `MSETEX` with events on, or a huge `SRANDMEMBER`, stalls a node |
| [B270](B270-gateway-tries-silent-nodes-in-turn.md) | A gateway spends up to 2 s on each silent node before it asks a live one |
| [B272](B272-hot-large-key-closes-readers.md) | A hot key with a large value makes a gateway close its prompt clients |
| [B273](B273-slow-scouts-hold-partition.md) | After a move, slow scripts on one key hold their partition's other keys for 7 s |
| [B274](B274-queue-is-taken-for-outage.md) | A queue of slow commands is taken for an outage, and its whole partition is refused |
| [B276](B276-pause-refuses-bulk-load.md) | A gateway's pause of 0.2 s refuses the rest of a bulk load |
| [B277](B277-distant-gateway-never-writes.md) | A distant gateway can never write a key that others write |
| [B278](B278-gateway-refuses-after-two-seconds.md) | A gateway refuses after 2.1 s, not 3 s |
| [B279](B279-tls-cuts-last-replies.md) | Over TLS, `QUIT` cuts off a slow reader's last replies |
| [B280](B280-tls12-wears-out.md) | A busy TLS 1.2 connection is closed in mid-reply after 2^24 records |
| [B281](B281-old-hashes-run-out-of-time.md) | Transactions on large old hashes run out of time, every time |
| [B282](B282-old-hashes-outgrow-the-pool.md) | Old hashes grow by up to half once changed, and fill a pool that was sized by the manual |
| [B284](B284-tools-commands-changed.md) | Three documented commands changed, with no step in the changelog |
| [B285](B285-a-drained-node-erased-its-disk.md) | A node that was drained after it was given up still erases its disk |
| [B286](B286-the-order-was-late.md) | The order waits two and a half times as long for a silent node |
| [B287](B287-expired-comes-late.md) | `expired` can come five lifetimes late |
| [B288](B288-waiters-out-of-order.md) | Blocked clients are not served in order of arrival |
| [B289](B289-drained-sets-keep-room.md) | Drained sets keep a quarter of their room |
| [B290](B290-random-members-refused.md) | `SPOP 50000` of a set of 1.4 MB is over the budget |
| [B291](B291-similar-strings-stop-scripts.md) | A script that reads many similar strings takes quadratic time, and is refused |
| [B292](B292-import-leaves-out-fading-hash.md) | `import` can never copy a hash whose fields expire steadily |
| [B294](B294-export-stops-at-expired-hash.md) | `export` fails when a large hash's fields all expire meanwhile |
| [B295](B295-export-stops-at-moved-function.md) | `export --follow` fails when a function moves to another library |
| [B296](B296-export-lets-connections-idle.md) | It also fails if its first copy outlasts Valkey's `timeout` |
| [B297](B297-move-memory-does-not-wait.md) | `move-memory --wait` does not wait while all memory nodes are starting |
| [B310](B310-two-renamings-both-succeed.md) | Two renamings at once both succeed |
| [B330](B330-damaged-receipt-runs-twice.md) | A damaged sheet of receipts lets a write run twice |
| [B340](B340-scans-show-staging-keys.md) | Scans show staging keys |
| [B341](B341-late-write-in-numbered-database.md) | A gateway skips its wait for a hang-up in numbered databases |
| [B342](B342-import-keeps-expired-key.md) | An import revives an expired key |
| [B350](B350-detained-write-stalls-slot.md) | Pipelines that read and then write stall a database |
| [B351](B351-sharded-messages-twice.md) | Ioredis gets sharded messages twice after a join |
| [B352](B352-key-rules-depose-node.md) | A large request under many wildcard rules stalls its node |
| [B353](B353-cluster-client-counts-database-thrice.md) | Cluster clients count a numbered database once for each node |
| [B354](B354-bullmq-flow-is-refused.md) | BullMQ cannot add a flow of 1,000 jobs |
| [B355](B355-large-catalog-stalls-nodes.md) | A large catalog stalls nodes at each change |
| [B356](B356-a-loss-empties-the-standby.md) | An export deletes lost keys from its standby |
| [B357](B357-a-replaced-export-overwrites.md) | An export that wakes overwrites a standby in use |
| [B358](B358-a-loss-mixes-up-fields.md) | After `accept-loss`, fields have other fields' values |
| [B359](B359-an-earlier-gateway-garbles-replies.md) | A gateway of 65813d0e misreads new owners |
| [B360](B360-a-hash-of-two-releases-counts-as-damaged.md) | A hash that both releases changed counts as damaged |
| [B361](B361-old-release-cannot-read-a-hash.md) | 65813d0e cannot read some new hashes |
| [B362](B362-resume-empties-another-server.md) | A resumed export empties another Valkey |
| [B363](B363-export-blesses-an-emptied-standby.md) | An export exits 0 after its destination accepted a loss |
| [B364](B364-old-moves-bar-starts.md) | Old moves keep compute nodes from starting |
| [B365](B365-resumed-overwrite-keeps-values.md) | The manual resumes `restore --overwrite` wrongly |
| [B366](B366-resume-refused-after-failover.md) | An export cannot resume after a failover |
| [B367](B367-long-reads-stall-partition.md) | Long reads ahead of writes stall a partition |
| [B368](B368-waiting-write-holds-a-database.md) | A write that waits for its reads holds others' writes |
| [B390](B390-tidying-wedges-a-full-pool.md) | Removing expired fields wedges a full pool |
| [B391](B391-refused-watch-spoils-a-pool.md) | A refused `WATCH` fails an unrelated transaction |
| [B392](B392-next-is-slow.md) | Lua's `next` is slow |
| [B393](B393-oversized-watch-commits.md) | An oversized `WATCH` spoils nothing |
| [B394](B394-review-of-a-segment-without-copies.md) | A node panics in a full pool |
| [B395](B395-go-redis-resends-behind-server-command.md) | go-redis repeats a pipeline behind a refused server command |
| [B396](B396-waiting-call-gets-its-prefix-twice.md) | A waiting call uses another key |
| [B397](B397-saved-message-passes-refusal.md) | A transaction's message passes a refusal |
| [B398](B398-import-cuts-a-growing-list.md) | An import cuts a list that grows |
| [B399](B399-two-disks-lack-one-segment.md) | A test of an old and an empty disk failed on starved cores |
| [B400](B400-woken-node-expires-late.md) | A node whose clocks stood still serves keys a little past their deadlines |
| [B404](B404-carried-reads-fail-deletes.md) | In a full pool, deletes failed behind pipelined reads |
| [B405](B405-import-reads-huge-ranges.md) | An import held 4,096 members at once, however long |
| [B407](B407-acl-file-leaves-default-open.md) | An ACL file without `default` leaves loopback open |
| [B409](B409-doubt-delays-deadlines.md) | While the time was in doubt, requests with deadlines took a second |
| [B410](B410-a-clone-still-reaches-its-original.md) | A declared clone that shares a memory node can still harm its original |
| [B411](B411-names-of-replaced-members.md) | Replaced members bar a start, if `--pool` has other names or proxies for them |
| [B412](B412-accept-loss-stops-half-way.md) | `accept-loss` of two members stops half-way |
| [B415](B415-given-up-job-loses-expiry.md) | A write that was given up loses an `expired` event |
| [B416](B416-unknown-write-has-no-event.md) | A write of unknown outcome lands with no event |
| [B420](B420-blocked-consumer-comes-back.md) | A blocked `XREADGROUP` brought back a deleted consumer |
| [B421](B421-script-publish-counts-nobody.md) | In a script, `PUBLISH` returns 0 |
| [B422](B422-waiters-refused-one-by-one.md) | In a long outage, one key's blocked clients were refused one at a time |
| [B424](B424-ioredis-that-resends-nothing-is-deaf.md) | After an outage, an ioredis that resends nothing never heard again |
| [B430](B430-narrow-link-ends-channel.md) | A large request or reply never crosses a narrow link |
| [B434](B434-steady-orders-lose-their-channels.md) | Nodes that forward large writes over one narrow link lose their channels |
| [B435](B435-added-members-are-barred.md) | Two dead addresses in `--pool` barred members that had been added |
| [B436](B436-ioredis-deaf-for-good.md) | After an outage, an ioredis subscriber never heard again |
| [B437](B437-served-after-a-fork-was-found.md) | A compute node served keys after it had found a second pool |
| [B438](B438-held-message-passes-refusal.md) | A saved message passed one that was refused while both waited |
| [B439](B439-saved-script-loses-reply.md) | Another key's refusal destroyed a saved script's reply |
| [B440](B440-the-order-sleeps-beside-a-dead-machine.md) | The standing order never acted beside a dead machine of two members |
| [B441](B441-redis-rs-manager-commits-unwatched.md) | redis-rs's `ConnectionManager` committed a watched transaction unchecked |
| [B442](B442-redis-rs-resends-pipeline.md) | Redis-rs applied a pipeline's writes twice |
| [B443](B443-gateway-forgets-dead-nodes.md) | A gateway never dialled a node that was dead at its last news |
| [B445](B445-subscription-overtakes-publish.md) | `SUBSCRIBE` and `UNSUBSCRIBE` overtook their connection's earlier `PUBLISH` |
| [B446](B446-keyless-work-waits-for-slot-zero.md) | Through a gateway, work without keys waited for the owner of slot 0 |
| [B447](B447-refusal-sticks.md) | After one refused pattern, valid subscriptions got its error |
| [B448](B448-message-passes-refused-transaction.md) | A `PUBLISH` passed the message of a refused transaction that wrote no key |
| [B449](B449-crowded-pool-refuses-a-put.md) | A crowded pool with a node down refuses a put, now and then |
| [B450](B450-two-old-copies-halt-the-fleet.md) | Two members that moved to old copies halted every compute node |
| [B451](B451-a-new-disk-halts-the-fleet.md) | A new disk on a machine that had once moved halted every compute node |
| [B452](B452-a-second-loss-is-missed.md) | A restore exited 0 through a second accepted loss |
| [B453](B453-replaced-after-moves.md) | No compute node started after two members that had once moved were replaced |
| [B454](B454-a-paused-import-overwrites.md) | A paused `import --follow` woke, and overwrote applications' writes |
| [B455](B455-owed-message-dies-with-its-gateway.md) | A script's waiting message dies with its gateway |
| [B456](B456-script-checks-differ.md) | Two checks of scripts differed from Valkey's |
| [B460](B460-request-passes-rerun-script.md) | In a leave or a kill, a pipelined `GET` or `DEL` passed the script ahead of it |
| [B461](B461-time-ahead-of-lifetimes.md) | A script's `TIME` ran ahead of the time that its lifetimes count from |
| [B462](B462-keys-expire-in-mid-script.md) | Keys expired in the middle of a script |
| [B463](B463-write-awaiting-note-lands-late.md) | A write that waited for its database's note undid a later one |
| [B464](B464-timed-replies-take-the-reserve.md) | Scripts that only read `TIME` and a long value took a full pool's reserve |
| [B470](B470-busy-woken-node-misses-a-hang-up.md) | A node that woke to much work put an old value back |
| [B471](B471-fleet-gives-init-too-little-time.md) | A local cluster failed to start if its memory nodes took over 10 s |
| [B480](B480-unsubscribe-drops-messages.md) | `UNSUBSCRIBE` dropped messages that were published before it |
| [B481](B481-several-errors-for-one-subscribe.md) | One refused `PSUBSCRIBE` got several errors, and shifted later replies |
| [B482](B482-hole-behind-a-confirmation.md) | A subscriber read its confirmation, then messages 1 and 3 |
| [B483](B483-acl-change-stalls-a-node.md) | A change of the ACL file got a node with many subscriptions deposed |
| [B484](B484-long-unsubscribe-gets-no-reply.md) | A very long `UNSUBSCRIBE` is disconnected |
| [B487](B487-dormant-sockets-shut-out-clients.md) | One thread's closed connections shut clients out of the others |
| [B488](B488-first-writes-are-refused.md) | On slow disks, a database's first writes are refused |
| [B490](B490-tests-of-receipts-in-a-full-pool.md) | Two tests of receipts fail now and then |
| [B491](B491-migrate-leaves-an-index-uncopied.md) | `migrate` leaves an index with one copy, so a lost disk takes its whole partition |
| [B492](B492-accepted-loss-forgets-databases.md) | After an accepted loss, `DBSIZE` counts other databases' keys |
| [B493](B493-unsubscribe-hides-a-gap.md) | `UNSUBSCRIBE` is confirmed without an earlier message |
| [B494](B494-test-hangs-up-too-late.md) | A test of late writes fails in its set-up now and then |
| [B495](B495-write-behind-a-slow-command-lands-late.md) | A write behind a slow command undid a later one (also B503) |
| [B500](B500-limit-replaces-saved-reply.md) | An error for a limit replaced a saved pop's reply (also B501; B511 is the rest of B456) |
| [B502](B502-write-from-the-listeners-queue-lands-late.md) | A write that timed out in the listener's queue undid a later one |
| [B504](B504-detained-write-lands-late.md) | A detained write undid a later one on the any-key port |
| [B505](B470-busy-woken-node-misses-a-hang-up.md) | B470 at a gateway |
| [B506](B506-export-to-older-cluster.md) | A paused export loads a library into an older cluster |
| [B507](B507-tagged-scan-finds-nothing.md) | A scan for one hash tag found nothing at its slot's owner |
| [B509](B509-added-node-takes-callers-zone.md) | `add-memory` took its caller's zone |
| [B510](B510-one-machine-passes-for-three.md) | One machine passed for three zones |
| [B512](B512-wide-script-misses-expired-key.md) | A wide script misses a key that expired while it ran |
| [B513](B513-node-redis-hears-twice.md) | After a join, node-redis hears sharded messages twice |
| [B904](B904-abandoned-watch-stands-in.md) | An abandoned watch stood in for one at another node |
| [B903](B903-lost-machine-takes-writes.md) | One machine of two was lost, and took writes that the other had |
| [B920](B920-bridge-rests-on-lost-writes.md) | A bridge was laid over a log that had lost earlier writes |
| [B931](B931-check-calls-a-cut-damage.md) | `check` called a sound pool damaged |
| [B932](B932-check-ignores-side-logs.md) | `check` did not count the copies of bridged writes |
| [B985](B985-upgrade-locks-gateways-out.md) | The upgrade locked out gateways whose user named each command |
| [B986](B986-migrate-misses-old-nodes.md) | `migrate` raised the level under running old nodes |
| [B988](B988-old-gateway-under-new-socket.md) | Going back left a systemd machine with no gateway |
| [B989](B989-migrate-needs-a-removed-node.md) | `migrate` failed while `--pool` listed a removed node |
| [B990](B990-absent-machine-cannot-be-declared-lost.md) | A machine of several members that stayed away could not be declared lost |
| [B991, B1045, B1046](B991-repair-by-host-cannot-run-again.md) | `repair` could not be run again by host, and a refused one left an order |
| [B1120](B1120-machine-from-snapshot-loses-writes.md) | One machine of two came back from a snapshot, and writes were lost |
| [B1121](B1121-refused-write-returns-after-a-loss.md) | A refused write took effect after one machine of two was lost |
| [B987](B987-replaced-founders-pass-for-named-zones.md) | Open: a pool with no zone names is taken to have them |
| [B995](B995-status-misses-the-fleet-after-a-loss.md) | Open: after `accept-loss` on a pool of one, `status` sees no fleet |
| [B921](B921-message-passes-open-write.md) | A message passed a write that got `UNKNOWN` |
| [B922](B922-slow-relay-repeats-messages.md) | A slow relay repeated sharded messages |
| [B923, B924](B923-scans-find-nothing.md) | A scan for one tag, or by a nameless ioredis, found no keys |
| [B933](B933-safe-on-a-quiet-moment.md) | "Safe to stop" and "ready" went by a quiet moment |
| [B994](B994-status-hides-a-full-pool.md) | `status` said that the pool was not full when it did not know |
| [B906](B906-rewind-replaces-write-in-flight.md) | A rewind replaced a write that was being saved |
| [B907](B907-rewind-replaces-later-writes.md) | Beside a frozen node, it replaced writes that came after its start |
| [B908](B908-relative-time-moves-on.md) | Run again with a relative time, it put the bad values back |
| [B909](B909-rewind-after-loss-undoes-sound-writes.md) | After an accepted loss, it took back the writes that had survived |
| [B910](B910-remount-splices-the-archive.md) | A folder that was unmounted for seconds broke the archive |
| [B911](B911-clock-that-was-ahead.md) | A clock that had been ahead made rewinds delete good writes |
| [B925](B925-doubted-time-makes-no-hole.md), [B1118](B925-doubted-time-makes-no-hole.md) | Writes got no hole while the time was in doubt |
| [B752](B752-woken-owner-misdates-writes.md), [B926](B926-early-dates-outlive-their-owner.md) | A rewind kept writes that a woken owner had dated too early |
| [B927](B927-time-with-two-meanings.md) | A time that contradicted its zone was taken |
| [B969](B969-one-missing-object-bars-the-archive.md) | One late or lost object barred the whole archive |
| [B971](B971-rewind-cannot-empty-a-full-pool.md) | A rewind could not undo a deploy that had filled the pool |
| [B1050](B1050-dry-run-passes-without-rights.md) | A dry run passed for a user who could not finish the rewind |
| [B1117](B1117-rewind-after-loss-revives-expired-keys.md) | After an accepted loss, a rewind gave expired keys an older value |
| [B1081](B1081-clock-goes-back-unheard.md) | A clock that was behind while no archiver listened left no gap |
| [B912](B912-overwrite-wipes-a-promoted-cluster.md) | A process with `--overwrite` wiped a promoted cluster |
| [B913](B913-promotions-target-moves.md) | A promotion's target moved with the clock |
| [B914](B914-slow-standby-promotes-early.md) | A planned failover ended early if the standby's clocks were behind |
| [B915](B915-feed-loses-lines-in-a-socket.md) | The feed lost lines in a socket |
| [B928](B928-feed-begun-in-a-gap-hides-it.md) | A feed that began during a gap left keys out |
| [B930](B930-standby-after-an-accepted-loss.md) | After an accepted loss, a standby claimed every write |
| [B934](B934-a-google-key-is-printed.md) | A Google key was printed |
| [B791](B791-marked-partitions-wait.md), [B940](B940-heirs-split-the-seats.md) | After a zone's loss, heirs split the two seats that were left |
| [B793](B793-handover-reports-damage.md) | A handover that met a takeover logged damage |
| [B941](B941-a-burst-never-ends.md) | A burst of writes left a lasting collapse |
| [B942](B942-relief-feeds-stalled-workers.md) | Stalled workers looked idle, and were given more |
| [B1140](B1140-distant-gateway-stays-with-the-minority.md) | A gateway went back to the nearer, lesser side of a split |
| [B946](B946-gateway-follows-the-minority.md) | A gateway followed the lesser side of a split |
| [B967](B967-slow-link-stops-the-archive.md) | A slow link stopped the archive, or a follower |
| [B968](B968-folder-markers-hide-the-newest-commit.md) | Objects for folders hid the newest commit |
| [B979](B979-overwrite-forgets-the-delay.md) | `--overwrite` forgot the delay |
| [B929](B929-standby-shows-parts-of-transactions.md) | The standby showed parts of transactions |
| [B965](B965-followers-stop-at-a-loaded-collection.md) | Loading a large collection stopped the followers |
| [B966](B966-standby-leaks-staged-copies.md) | The standby filled its pool with hidden copies |
| [B970](B970-one-bad-node-stops-the-tools.md) | One bad node stopped every tool |
| [B1048](B1048-lower-keep-hurries-a-delayed-standby.md) | Lowering `--keep` hurried a delayed standby |
| [B1110](B1110-promotion-leaves-a-delay.md) | `--promote --until` left a delay |
| [B1111](B1111-promotion-passes-a-backlog.md) | A planned failover passed an archiver's backlog |
| [B1112](B1112-flush-ends-a-promotion.md) | A flush ended a promotion |
| [B1113](B1113-promotion-after-a-clock-step.md) | After a clock was ahead, followers claimed writes that they lacked |
| [B1114](B1114-promotion-drops-an-archivers-break.md) | `--promote --until` dropped an archiver's break |
| [B1115](B1115-distant-promotion-never-ends.md) | A distant promotion never took over |
| [B1116](B1116-refused-promotion-keeps-its-time.md) | A refused promotion fixed the time of later ones |
| [B1119](B1119-promotion-takes-undated-writes.md) | A promotion kept undated writes |
| [B520](B520-gathered-replies-have-no-limit.md) | `MGET` over several slots has no limit on memory |
| [B521](B521-one-address-of-a-name.md) | Only one address of a name was tried |
| [B522](B522-unusable-memory-node-stays-ready.md) | A memory node that nobody could use stayed ready |
| [B523](B523-advertises-loopback.md) | A compute node could advertise a loopback address |
| [B524](B524-locked-congestion-control.md) | A locked congestion control failed every connection |
| [B525](B525-gateways-hide-requests.md) | Gateways hid requests from monitoring and the slow log (also B526), and `status` dropped hot keys (B528) |
| [B527](B527-gateway-restart-refuses.md) | A gateway's restart refused connections |
| [B530](B530-paused-node-wedges-lane.md) | A short pause stops a node's way to a partition for good |
| [B540](B540-accepted-loss-forgets-a-receipt.md) | After an accepted loss, a repeated write ran twice |
| [B541](B541-closing-client-fails-gatherers.md) | A client that closed during a long `MGET` failed those that waited behind it |
| [B561](B561-waiting-loaders-are-refused.md) | Several bulk loaders were refused after any wait of 150 ms |
| [B570](B570-leaver-keeps-its-keys.md) | A leaver kept its keys while another node reached only one memory node |
| [B571](B571-deletes-stall-on-a-spent-reserve.md) | With a memory node dead, cycles spent the room for deletes |
| [B580](B580-forwarded-write-lands-late.md) | Under overload, a forwarded write landed after its client had written again |
| [B581](B581-takeovers-feed-themselves.md) | After a zone was lost, survivors took partitions from each other until it returned |
| [B605](B605-report-with-far-slots-overflows.md) | A report with far slots could overflow its cell |
| [B615](B615-two-moves-lose-a-second.md) | Two quick moves left a second that the archive did not cover |
| [B640](B640-bridge-leaves-a-gap.md) | An owner's death during a bridge left a gap in the archive |
| [B582](B582-slow-network-hides-age.md) | A slow network made a given-up write pass for a half-closed one |
| [B630](B630-relays-fall-behind.md) | At full size, relays of hot slots fell seconds behind |
| [B691](B691-feed-skips-bridged-states.md) | The feed skipped states that were bridged |
| [B641](B641-dbsize-miscounts-renames.md) | `DBSIZE` was wrong while keys were renamed |
| [B642](B642-empty-machine-cannot-be-repaired.md) | A machine of several members that came back empty could not be repaired |
| [B660](B660-queued-member-lags.md) | A member with a full link was taken to lag, and its reads were sent again |
| [B676](B676-relays-go-with-their-owner.md) | A hot slot lost its relays when its owner fell silent |
| [B720](B720-repair-stalls-beside-a-full-zone.md) | A repair stalled beside a full zone, though other members had room |
| [B721](B721-guard-assumed-no-change-of-owner.md) | The guard of B147 assumed that no partition changes hands |
| [B750](B750-woken-front-meets-new-owner.md) | A woken machine sent a write that was given up to an owner that never saw it fall silent |
| [B751](B751-woken-owner-swaps-writes.md) | A woken owner ran a write that was given up behind its client's later one |
| [B753](B753-straddling-poll-hides-pause.md) | A poll that straddled a pause hid it |
| [B754](B754-woken-node-tells-its-gateway.md) | A woken node told its gateway that no time had passed |
| [No number](long-reply-is-copied-in-one-turn.md) | A write's long reply is copied in one turn |
| [B1026](B1026-advised-time-outs-lose-jobs.md) | The manual's time-outs made blocking pops lose jobs |
| [B1040](B1040-overlapping-exports-cut-a-list.md) | Two exports at once left part of a collection |
| [B1041](B1041-stopped-export-leaves-a-copy.md) | An interrupted export left a key for good |
| [B1042](B1042-import-from-redis-6-extends-deadlines.md) | An import from Redis 6 lengthened lifetimes |
| [B1043](B1043-export-refuses-a-trimmed-stream.md) | A stream with trimmed pending entries stopped every export |
| [B1044](B1044-import-misses-its-first-eviction.md) | An import made its source evict a key, and exited 0 |
| [B560](B560-hasty-write-lands-late.md) | A write with a short time-out landed late |
| [B900](B900-write-in-the-same-turn-lands-late.md) | A write that was given up undid a later one, if a node met both in one turn |
| [B901](B901-slow-bulletin-hides-a-pause.md) | One slow bulletin hid a gateway's pause |
| [B902](B902-slow-clock-hides-a-pause.md) | A slow memory node hid a compute node's pause |
| [B905](B905-pause-resets-loaders.md) | A short pause made a gateway reset its bulk loaders |
| [B997](B997-late-first-request-is-refused.md) | A half-close with a late first request was refused |
| [B1003](B1003-pauses-stop-a-gateway.md) | Short pauses stopped a gateway altogether |
| [B1060](B1060-hang-up-behind-a-waiting-write.md) | A hang-up was not looked for behind a write that had been taken |
| [B1061](B1061-waiting-write-outlasts-a-move.md) | A node's own write could wait while its partition left and came back |
| [B1025](B1025-revoked-gateway-keeps-its-access.md) | A gateway kept its access after its user was switched off |
| [B1023](B1023-oversized-deletion-deletes.md) | A `DEL` over several slots deleted the others, though one name was over the limit |
| [B1001](B1001-open-write-bars-healthy-keys.md) | After one `UNKNOWN`, commands over several healthy slots were refused |
| [B1122](B1122-abandoned-watch-stands-in-a-database.md) | In a numbered database, an abandoned watch still stood in for another |
| [B1123](B1123-message-passes-unknown-deletion.md) | A message passed a `DEL` of several slots that got `UNKNOWN` |
| [B1130](B1130-own-keys-refuse-a-half-close.md) | A half-closed pipeline was refused for its own writes |
| [B1134](B1134-writes-run-behind-a-refusal.md) | The manual said that all writes behind a refused one are refused |
| [B1135](B1135-full-buffers-make-redis-py-resend.md) | Full buffers still made redis-py apply a pipeline's writes twice |
| [B1124](B1124-dropped-relay-says-no-farewell.md) | A relay that was dropped closed a subscription with no `sunsubscribe` |

## What the fixes still lack

| What | For |
|---|---|
| An independent attempt to break them | B255, B257, B407, B409, B410, B415, B434, B448, B452, B453, B460, B461, B463, B464, B471, B487; the last part of B222 |
| Their own test seen to fail without the fix | Some tests of B200, B201, B209 to B211, B227, B247, B251, B285, B355, B359, B360 and B363; those of B279 and B280 |
| A test that CI runs | B390, B394, B404; B487, whose cause was undone |
| A place in the simulator | S55, S57, S75 to S77, S81 to S83, S112 to S117, S136; C22's count of others' holdings; a sabotage of C40 |
| A test that kills the server at each point of a watch | The libraries that S70 allows |

## Narrowed promises

[The verdicts](verdicts.md) cover each promise that 65813d0e had narrowed, its known limits and its eased tests.

## Leads

- The store's `a_full_pool_saves_a_long_reply…` failed one run of four on busy cores, with one copy. It has since passed 392 runs of 392, with 8 or 24 at once on four cores. C67's test failed three of twenty, and is ignored.
- Heirs that tied beside a hung seat waited 0.6 s, in the simulator.
- With lossy links to a full pool of 32 MiB nodes, `storm seed=2 memory_faults=slow,narrow,lossy,freeze,freeze gap=0.5` had waits of 15 s, with and without bridges.
- A refusal for being busy that is saved in a receipt would be replayed without barring anything.
- Reloading an unchanged library now writes the catalog, so it may get `OOM` in a full pool. Beside 48 such clients, a real load waited 1.7 s.
- redis-py's `ClusterPubSub` had not recovered 18 s after a leave, and GLIDE's subscribers missed messages after one.
- Full pools refused a few deletes and reads under a recorded load.
- Tests give `init` too little time when dozens of clusters start at once on a busy disk.
- By the code, a `PUBLISH` that overlaps an `UNSUBSCRIBE` may count a subscriber that does not get it. Until its error, a refused subscription fails the RESP2 commands behind it.
- After B449's fix, one of two floods of an overfull pool got 15 `TRYAGAIN`s. None did before it.
- The manual says less than 65813d0e's in two places: blocked clients can pass each other in bursts over 32, and a write that changed nothing can get `UNKNOWN` in a nearly full pool.
- In one run in a full pool, 2 of 191 `ZPOPMIN 40` got `OOM`.
- One push for 100 blocked clients took 2 to 3 s on a slow pool, against 0.3 s before B288's fix.
- Full pools gave waits of up to 10 s under faults, on an overloaded machine.
- With data at 79% of the room, where the manual allows 80%, the standing order did not act within 48 s.
- One `BLPOP` of 65,000 keys closed a subscriber in 3 tries of 8.
- With one of S18's or S54's sabotages, some seed looks for a receipt for ever. 400 sound runs of that drill do not.
- [Older leads](leads.md).
