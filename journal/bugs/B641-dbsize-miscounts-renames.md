# B641: `DBSIZE` is wrong while keys are renamed

**Open.** It came with [B492](B492-accepted-loss-forgets-databases.md)'s fix. 7efdb31b has it, and 513b6629 does not. No key is lost.

- **Found by** the load `sweeps` with `full=1` and 8 partitions, which it fails.
- **What happens.** `DBSIZE` lists the partitions that can hold another database, and adds up the pages (S150). A key that is renamed between two pages is counted twice, or not at all.
  It takes a partition of more than one page: 10,000 keys, or about 500 with large values.
- **Script.** `dbsize_miscounts_renames` needs no fault. Of 349 counts of 4,200 keys, 225 were wrong, from 4,186 to 4,213.

| Cure | Why it is not built |
|---|---|
| Take the listed keys of other databases from the partition's atomic count | It is wrong while another database changes. |
| Count a pinned snapshot | It is exact, but reads every value of 16 partitions. |
| Have the owner count database 0 in one snapshot of its index | This is the right one. It needs a new order between nodes. |
