# B492: after an accepted loss, `DBSIZE` counts other databases' keys

**Found by** independent testing of the operator's tools.

**How it showed.** Two disks were lost, and `accept-loss` was run. Database 0 then had no keys and a `DBSIZE` of 100, in 5 runs of 5.
With one disk lost and repaired, the count was right.

**Cause,** inferred and not traced. The catalog noted which databases were in use (S64), and was lost with the disks.
Nothing noted the surviving keys' databases again, and a running front believed that it had done so.

**Fix.** The notes are deleted, and `DBSIZE` always lists the partitions that can hold another database (S150). That also removes the wait behind [B463](B463-write-awaiting-note-lands-late.md)
and [B488](B488-first-writes-are-refused.md), and a first write no longer needs the catalog. Notes that earlier releases stored stay in the catalog, unread.

**Cost.** `DBSIZE` lists up to 16 partitions even if only database 0 is used. During an upgrade, a node or gateway of 513b6629 adds to database 0's count the keys of a database that has only
ever been selected through newer ones. `DBSIZE` deletes the expired keys that it lists, so two tests of clocks, which took it for a witness that reads nothing, now count `expired_keys`.

**Tests.** The guard `loss_forgets_databases`, and `a_databases_first_write_needs_no_catalog`.
