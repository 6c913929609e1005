# Backup, restore and import as clients

## Where a backup reads

It could read the pool directly, sparing the compute nodes. But it would be a second reader of partitions, with no
lease, racing each owner's cleaner. Through the owners it inherits every guarantee that a `GET` has, and needs only a
client's password. So it is a client; the direct way was not built.

`SCAN` node by node would miss keys that move to a node whose scan has passed them, and partitions move all evening.
The backup walks partitions by hash instead, an order that no move changes.

## One instant for each slot

Up to 0.2.2 a backup listed keys and then read each one. Under transfers between 3,000 accounts of one hash tag, the restored
sum was wrong.

| Option | Why not |
|---|---|
| Read a slot in one transaction | Holds a worker, and its memory, in proportion to the slot. |
| Hold a slot's writes while it is read | Breaks the 5 s for a large slot or a low `--rate`. |
| Copy old values aside as they are overwritten | Memory grows with the write rate, and a plain `SET` would have to read first. |
| Read loosely, then catch up on the changed keys | Never ends while writers are faster than the backup. |
| **Pin the index** | Chosen. |

Only the last was built. The log never changes a record, so an instant is its pointers: the checkpoint, which is shared, and
12 bytes for each key of the tail. The segments that they name are freed later than usual. Nothing is added to a write.

A pin is not stored, so it dies with its owner's tenure and the partition is read again. Storing it would have put a second
checkpoint in every root, for a loss of one partition's reading. Each partition is spooled, so a lost attempt leaves nothing in the
file, and the format is unchanged. A pin gives way to a memory node that is out of space: otherwise a cycle could take the
reserve and not repay it.

One run each, of an optimised debug build with one worker, on a 32-core machine whose load average was 40 to 87 from other work.
The wait is the longest of a `PING` sent every millisecond, so it includes the machine's own delays.

| Data | Backup | Longest wait | With no backup |
|---|---|---|---|
| 2 million keys in one slot, under 15,000 transactions a second | 10.6 s; the sum was exact, and the node's memory did not grow | 44 ms | 28 ms |
| 100 values of 4 MiB | 1.8 s | 25 ms | 7 ms |

## What a review of the three tools found

| Fault | Now |
|---|---|
| Import from a replica that had never synced, or had lost its link, exited 0 | Checked at the start, during the listing and at the end |
| A source that reloaded or resynced mid-way voided the `SCAN` cursor silently | Its run id, replication id and last load's size must not change |
| A slot map was taken as whole if it had slot 0, so a source's unassigned slots were skipped | Every slot must be covered |
| Malformed items in a source's `SCAN` or `HGETALL` reply were dropped, and any non-error reply to a write counted as done | Errors |
| The check for an empty destination summed `DBSIZE`, which can miss a moving partition | It looks into every partition |
| After a node died, a tool could reach another cluster's node at its address | Every connection checks the pool's id |

Not caught: a primary that restarted empty before the import, a replica that lags with its link up, and a resync to the same
number of keys that begins and ends between two checks.

## Speed

A million keys of 1 KB, with `scripts/measure-transfer.sh`, in MB/s with no rate limit. Each row is one run, on a
32-core machine whose load average was 27 to 60 from other work, so small differences mean nothing.

| Version | Import | Backup | Restore |
|---|---|---|---|
| 8 jobs of 128 KiB; import in `SCAN` order | 61 | 377 | 132 |
| 16 jobs of 64 KiB; import sorted by slot | 133 | 394 | 237 |
| one transaction and one `MGET` for each slot's keys | 184 | 356 | 275 |
| names listed ahead on their own thread | 171 | 365 | 230 |

The first import was half as fast as a restore of the same keys. A backup's blocks each hold one partition's keys,
and become one append; a batch in `SCAN` order touches every partition. Sorting a window of names by slot also let one
transaction read many keys, where there had been four commands a key.

Listing ahead was meant to remove the pause between windows, and showed no gain. Valkey's one thread spent 3.6 to
4.0 s of CPU on each gigabyte, listing included, which caps an import from one server near 270 MB/s; the goal of
200 MB/s was not reached on this busy machine.

These runs could not show whether applications' latency stays within its limits. In the first two a backup at over 200 MB/s
held them, and in no run did a restore or an import. But in the last three the workload missed them with no transfer
at all. [The last section](#measured-beside-traffic) has a later run, on an idle machine.

## Fields that expire during an import

`HPEXPIRETIME` needs the fields' names, so it follows `HGETALL` by a round trip. Releases up to 0.2.1 took a field that had
expired in between for one with no deadline, and copied it for good. This was found by reading, and a test now expires
fields at just that moment.

Such a hash is read again, up to four times in all. Dropping only the missing field would be cheaper, but beside a writer it
could give a hash that never existed. A script on the source could do both reads at once, but the importing user may not be
allowed to run one. Neither was built.

## Following a live source

A team that tried 0.2.2 had to stop its writers for a whole import. Only the last option was built, so the others have no numbers.

| How to learn of changes | Why not |
|---|---|
| Act as a replica (`PSYNC`) | Needs a reader for every RDB version, and every write command's exact effect. Hosted services often forbid it. |
| Keyspace notifications | Need a change to the source's configuration, which anyone can undo unseen. `FLUSHALL` sends none. |
| `MONITOR` | Sends every read too, and no expiry. |
| **`CLIENT TRACKING ... BCAST`** | Chosen. It names each changed key, reports flushes, and lasts exactly as long as its connection. |

Only names are reported, so each key is read again whole, by the code of a plain import. A hot key costs one copy a round. The
price is that a large hash is copied for one field, and that the cluster has no consistent instant before the cut-over.
[The last section](#measured-beside-traffic) has the timings.

| How a change could be missed | What prevents it |
|---|---|
| The subscription drops, or the source is flushed | An error |
| `SWAPDB`, which names no key | Its count in `INFO commandstats` must not change |
| A failover, a restart or a moved slot | Every node's role, run id and slot map are checked after each round |
| A slot half moved to a node with no slots, which is in no map. A plain import missed those keys too | `CLUSTER NODES` must show no migration |
| A replica that lags | Refused |
| A write to the cluster that timed out runs after a newer one | Such keys are copied again in the last round. No test forces this order |
| A writer is still running at the cut-over | The source's count of writes must stand still for a second |

Waiting for a second without messages would never end on a source whose keys keep expiring. Expiry does not move
`rdb_changes_since_last_save`, so the cut-over goes by that.

A lost subscription could be mended by copying everything again and deleting what the source lacks. That saves the operator one
command and no time, and it would delete the applications' keys if they had moved over early. For the same reason `--follow` takes only an
empty cluster.

## Restoring only what is missing

`EXISTS` and then `TENURE.LOAD` would overwrite a key written in between, and `WATCH` costs a round trip for each slot. So it is one
command, `TENURE.LOADNX`. It is not a flag of `TENURE.LOAD`, which is a blind write and would have had to look each key up.

## Measured beside traffic

`scripts/measure-transfer.sh target/release/tenure` moves a million keys of 1 KB, with four compute and four memory
nodes. One run of an earlier release, on an otherwise idle 32-core AMD EPYC virtual machine:

| | No rate limit | Default rate, beside 50,000 requests/s | Their GET p99 | Their SET p99 |
|---|---|---|---|---|
| no transfer | | | 0.6 ms | 1.4 ms |
| backup | 518 MB/s | 235 MB/s | 0.8 ms | 1.6 ms |
| restore | 321 MB/s | 259 MB/s | 1.0 ms | 4.4 ms |
| import from one Valkey | 204 MB/s | 229 MB/s | 1.0 ms | 5.3 ms |

An import costs the source about 4 s of its one thread for each gigabyte.

`scripts/measure-follow.sh BINARY KEYS` follows one Valkey that takes 20,000 writes of 1 KB a second. One run each, of an optimised
debug build, on the same kind of machine at a load average of about 100 from other work:

| Keys | First copy | Behind, once caught up | Cut-over |
|---|---|---|---|
| 10,000 | 0.1 s | 0.1 s | 1.1 s |
| 1,000,000 | 10.4 s | 0.1 s, within 4 s of the first copy | 1.1 s |

## Collections that do not fit in memory

`import` took 3.5 GiB for a sorted set of five million: the parsed reply, a map of every entry, and the finished value. `check` held all the pages of up to 64 collections.

| Option for `import` | Verdict |
|---|---|
| `ZSCAN` and its like, sent on as ordinary commands | The copy would be of no one instant, and a stream's groups cannot be read so |
| `DUMP` | Needs a parser for every version of Valkey's format |
| Read at one instant as before, but spool the reply, sort it in sheaves of 4 MiB, and merge those into parts | Chosen |

Verification now keeps a stack of unread nodes, and needs the pages of 64 at a time.

With five million members of each of the five types, 900 MB in all, one run each. Memory is the peak outside mapped files.

| | `import` | `check` | `backup` | `export` |
|---|---|---|---|---|
| MiB | 23 | 23 | 55 | 69 |
| Seconds | 60 | 3.7 | 5.4 | 47 |

Backup and export still keep the place of every page of a partition in memory, and `check` its index.
