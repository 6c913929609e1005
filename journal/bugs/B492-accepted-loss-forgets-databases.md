# B492: after an accepted loss, `DBSIZE` counts other databases' keys

**Found by** independent testing of the operator's tools. **Open:** no fix was tried.

**How it showed.** Two disks were lost, and `accept-loss` was run. Database 0 then had no keys and a `DBSIZE` of 100, in 5 runs of 5.
With one disk lost and repaired, the count was right.

**Cause,** inferred and not traced. The catalog notes which databases are in use (S64), and was lost with the disks.
Nothing notes the surviving keys' databases again, and a running front believes that it has done so.

**Test.** `loss_forgets_databases`, which is expected to fail.
