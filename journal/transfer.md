# Backup, restore and import as clients

## Where a backup reads

It could read the pool directly, sparing the compute nodes. But it would be a second reader of partitions, with no
lease, racing each owner's cleaner. Through the owners it inherits every guarantee that a `GET` has, and needs only a
client's password. So it is a client; the direct way was not built.

`SCAN` node by node would miss keys that move to a node whose scan has passed them, and partitions move all evening.
The backup walks partitions by hash instead (`TENURE.SCAN`), an order that no move changes.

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
at all. [docs/backup.md](../docs/backup.md#speed) has a later run, on an idle machine.

## Fields that expire during an import

`HPEXPIRETIME` needs the fields' names, so it follows `HGETALL` by a round trip. Releases up to 0.2.1 took a field that had
expired in between for one with no deadline, and copied it for good. This was found by reading, and a test now expires
fields at just that moment.

Such a hash is read again, up to four times in all. Dropping only the missing field would be cheaper, but beside a writer it
could give a hash that never existed. A script on the source could do both reads at once, but the importing user may not be
allowed to run one. Neither was built.
