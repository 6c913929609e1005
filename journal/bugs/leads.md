# Leads

Things that were seen once, or only suspected, in the last testing of 0.3.0 and of the fixes that followed. None has a script. The [loads](../../tests/known-bugs/README.md#loads) are the place to start.

## Client libraries and the protocol

Seen:

- A go-redis `SCAN` on every node got "TRYAGAIN the nodes have not yet agreed" in a join: once, on busy cores, and not in 971 further scans.
- redis-rs's blocking cluster client cannot send `MULTI` pipelines at all, which is the library's limit.

To try:

- B73 with pipelines of 33 to 192 on new connections, or shorter ones with large replies.
- B74 on the cluster port.
- B75 with default time-outs and a longer cut, and with the other tuned libraries.
- go-redis and redis-rs through relays, TLS, passwords or splits; go-redis 9.18; malformed RESP before login.

What held:

- Busy go-redis (default, any-key, `RouteByLatency` with RESP2, IPv6, two threads) sent about 290,000 commands, pipelines, transactions, watches, scripts and scans through joins, leaves
  and faults of memory nodes, with only that one error. Through kills and freezes it had errors and resends, but no torn transaction, unwatched commit, reordering or missed key.
  193,059 tuned rounds of `SET` and `GET` never went back. Its typed parsers took 40 calls in RESP2 and RESP3.
- redis-rs's commands, `MGET`, scripts, transactions and pipelines of 4 and 30 had no error in joins and leaves, busy or quiet.
- 189,180 odd commands got one reply each. Of 14,091 mutated streams, 170 differed from Valkey: `HELLO` (133), `EXEC x` (23), stated limits (13) and a vertical tab (1). Nothing crashed.
- `WATCH` saw expiry, a flush, a rename, `PERSIST`, and a key that came and expired.

## Takeovers and the clients' record

To try:

- The loop over seats in [B81](B81-heir-never-finishes.md) may be part of K29, since every move and takeover spins so.
- B80 in a handover under steady large writes. The preload is thrown away when the checkpoint changes.
- B81 at higher rates, with many partitions that each have a large last batch.
- `storm` with a disk that hangs in a sync, fast crash loops, certificates rotated during faults, or TLS 1.2. Rule C13 and repair were not read against their code.

What held:

- 11 runs of `storm`, 9 of them with TLS, had 2,063,585 requests in 27,426 groups, all linearizable. Five had relays, with 130 changes of them: 108 million requests for the hot key and
  128,958 acknowledged `INCR`s, none wrong.
- Seed 209 (`compute_faults=part,part,kill,freeze gap=0.5 memory_at_once=0`) reported a wait of 6.7 s, which is put down to the probe: it will not follow `MOVED` to a node that has any cut.
  Seeds 202 and 206 had closed connections just after a leaver's restart, which fit cached connections to the old process.
- Rules C1 to C12, read against `authority/`, `log/settle.rs`, `log/append.rs` and `pool/src/lease.rs`, showed no breach of safety.

## Disks and the operator's tools

To try:

- Killing the node in B83, which may lead to B4. `add-memory`, `move-memory` and `migrate` with a hung disk.
- A crash between the upgrade's new length and its superblock should make 0.2.2 call the directory damaged, and the guide then says to treat it as lost.
- A first start under a cgroup's memory limit. The check only maps the memory, so files may be left.
- Damage that covers both the last batch and the empty one after it looks like the journal's end, however long the node was idle.
- An import while a slot leaves its source node and returns by `MIGRATESLOTS`, or while a replica resyncs between two checks.

What held:

| Load | Faults | Counts |
|---|---|---|
| `torn_verbs` | One node: unsynced sectors undone in journal and image separately, kills at syncs and in starts, `EIO` | 589 cuts (278 torn), 3.2 million writes, 261 full comparisons; 26 disks began as 0.2.2 |
| `torn_cluster` | The same on one to three nodes under load, and through an upgrade and `migrate` | 181 cuts (108 torn), 145,000 requests, 13 backups |
| `metadata_cuts` | ext4 and XFS shut down around first starts and upgrades | 269, of which 158 before the node served |
| `damage_verbs` | One block of journal, superblock, map or index | 225: 198 exact, 27 refused or exited |
| `backup_of_damage` | Damage in a pool of one copy | 41: 7 exact, 16 failed, 18 cut off after 3 or 4 s; none wrong |
| `stalls` | Hung journal syncs, image syncs and image reads, and crash loops, with kills of compute nodes | 14 cases, with a longest wait of 1.6 s |
| `full_disk_matrix` | Full ext4 and XFS | 5 cases of 65,536 writes |

The torn sectors come from `power.c`, not from real devices. With `LIE=2` it ignores the image's syncs, and `torn_verbs` fails, as it should.

## After the fixes

Seen, and not traced:

- Puts resume slowly after one large value is deleted in a full pool.
- `check` exits 1 under load with nothing wrong. [One cause](check-gives-up-under-load.md) is fixed.
- go-redis's `TxPipelined` got one `MOVED` and one EOF at leaves, and default redis-py's transactions got `TryAgainError` after a freeze. Neither was repeated.
- In `order_chaos`, which stalls a link between compute nodes for 6 s, 92 requests waited over 5 s, and 379 in a later run.

To try, with clients:

- Relays that come and go, under a library's pool of connections that were once redirected.
- redis-rs was not in `minds_a_close` at `ffdd02a`. The order of refused and resent writes was not tested with several threads, TLS, or tuned redis-py and go-redis.
- Scans during splits with rival planners, with a lister whose only slot has relays, and with go-redis or GLIDE's `libName`.
- redis-py's time-out resending a long `FLUSHALL`.
- Shared reads of a key with a deadline, after a pause.

With members, hosts and repair:

- [B89](B89-grown-pool-keeps-seats-on-one-host.md)'s `accept-loss` under load.
- An interrupted `add-memory` or drain that is finished later, a refused command that leaves a vote, and rival repairs.
- Two moves that put three seats on one host, and founders that have all moved being taken for one zone.
- One machine under two names passing for two hosts.
- Compute nodes of 0.3.0 beside new ones while seats move.
- Pools of two zones or two hosts that are nearly full.
- A flipped bit in a free segment's zeros.

With migrations:

- A node of 0.2.2 that is paused through `migrate`.
- `accept-loss` killed, or run twice at once, during a migration.
- Snapshots from the middle of a migration.

With `import` and `restore`:

- A connection is dropped at every refusal, so a long outage may use up local ports.
- The first connection to a source may evict one value of over 1 MiB before the count of evictions is first read, and `CONFIG RESETSTAT` hides that count.
- The map's watcher may store a stale map.
- The copy without `O_TMPFILE` was not run.

## After the second round of fixes

Seen, and not traced:

- Two runs of `storm` on full pools had waits of 5.4 to 8.9 s, under overlapping faults on a busy machine.
- In a full pool with a node down, `FLUSHALL` needed three tries, and blamed the node rather than space.
- After a freeze of 2 s, default redis-py's transactions raise `TryAgainError` (3 runs of 3). The woken node refused the waiting `EXEC`, and redis-py retries a transaction only for `MOVED`.
  It now redirects it, if it has read who its heir is, and 8 runs of 8 had no error.
- On a healthy, loaded cluster, `status` was twice not ok because of `partitions.unchecked`.
- With one memory node 500 ms away, a second compute node got slots only after 40 to 50 s.
- Two or three writes got `UNKNOWN` around drains, in one run of two.
- After a stall of 2 s under heavy writes, a `SET` of 300 KB waited 5.5 s.
- A memory node whose pool has a `host_warning` passes `/ready`.
- `SCRIPT` with a wrong subcommand is queued in `MULTI`, where Valkey refuses it. `EVAL_RO` runs a `#!lua` script without `no-writes` until its first write.

By the code:

- A giver waits 1 s for a running cycle, so a very large, busy partition may be slow to hand over. One of a million keys, under steady writes on links of 50 and 8 Mbit/s, took 3 and 22 s.

Not tried: wrong clocks and scans in splits under the new checkers; Jedis and Lettuce; `accept-loss` after real losses where seats have left their first host; tools under TLS; slow uploaders and relays at the limits of memory.

What held:

| Load | Counts |
|---|---|
| `storm`, with old and empty disks, blackouts, relays and full pools | 10 runs, 2.63 million requests, all linearizable |
| `sweeps` | 9 runs, 754,633 answers, 192 faults |
| `library_styles` | About 600,000 replies of five libraries through joins and leaves |
| `operators`, `steps` | 52 random steps and 335,000 requests; 4 runs of growing and losing hosts, with 317,000 |
| `long_scripts`, `limits` | 319 scripts through faults; 20 runs at the limits, with a peak of 588 MiB |
| `cuts` | 30 rounds of random cuts, all settled after healing; 22 shutdowns of whole fleets |

Seen with `cuts`: two silent cuts within a second gave waits of 5.1 s, and three faults at once twice stopped keys until they healed (`SEED=1`, round 7; `SEED=7 THREADS=2`, round 4).
Idle TLS nodes used 1.5 to 2% of a core, on a debug build. Tuned redis-py applied an `INCR` twice in five pipelines on a busy disk, probably by its documented resend after a time-out.

## After the last round of fixes

Seen at `b754243`, on a busy machine, and not traced:

- Libraries with the manual's 200 ms time-outs applied 65 of 253,000 operations twice with no compute node failing, mostly as a memory node froze or restarted. The likely cause is their resend after a time-out. With defaults none did.
- In nearly full pools, five runs of `storm` had waits of 5 to 19 s. Most look like puts that wait for room. In `suspensions` seed 9301 all partitions stalled at a restart, which four more tries did not repeat.
- Under overload through the any-key port, forwarded writes were sent about three times each, and small ones waited 2.9 s, against 0.4 s on 0.3.0.
- With `--delay 100ms` on the memory nodes, writes of 200 KB completed about a fifth as often as on 0.3.0, in one comparison.
- `status` counts a partition as served while its owner refuses its keys for want of seats. `ok` is false then.
- After a freeze, `TRYAGAIN … may have given up` reaches node-redis's programs, and transactions of redis-py and go-redis. Tuned GLIDE's batches reported `MOVED` twice after a kill.

Not tried: packed reserve lists under faults; `import --follow` through a suspension; repairs of partitions over 60 MB.

What held:

| Load | Counts |
|---|---|
| `storm`, `suspensions` | 21 runs and 4.6 million requests, all linearizable; 9.3 million through relays |
| `outages` | 26 runs, 750 steps, 3.1 million requests |
| Pools and backups of `e19b724`, `062b37b`, 0.2.2 and 0.3.0 | All opened whole after a kill in mid-write; all but `062b37b` were also tried full, and with a node down |
| Five libraries with their defaults | 99,483 operations: no update lost, and 2 applied twice, at a kill |
| Beside Valkey 9.1 | 330,013 commands, which differed in one null `EXEC` that a move allows |

The last fixes were then tried on real processes: 47 restores and imports through faults, 35 rollbacks of disks under busy partitions, and about 1,900 scans. That found B169 to B172, and left these:

- One deleted key came back, with exit 0, in 1 of 9 restores and imports beside an application. It fits what is left of B1, but was not traced.
- By the code, B170 remains for a connection that has carried only one-command shares of pipelines, and a multi-slot `MGET` may use up B161's one redirect.
- redis-rs, and redis-py with a health check, may be able to watch unsafely if their names are turned off.
- B160's marks linger after an outage, so an owner that alone misses a node might suspend it meanwhile.
- Nobody else has tried to break B126's fix in a fleet of one node.
