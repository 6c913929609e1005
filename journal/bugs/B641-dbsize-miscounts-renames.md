# B641: `DBSIZE` was wrong while keys were renamed

It came with [B492](B492-accepted-loss-forgets-databases.md)'s fix. 7efdb31b has it, and 513b6629 does not. No key is lost.

- **Found by** the load `sweeps` with `full=1` and 8 partitions, which it fails.
- **What happens.** `DBSIZE` lists the partitions that can hold another database, and adds up the pages (S150). A key that is renamed between two pages is counted twice, or not at all.
  It takes a partition of more than one page: 10,000 keys, or about 500 with large values.
- **Script.** `dbsize_miscounts_renames` needs no fault. Of 349 counts of 4,200 keys, 225 were wrong, from 4,186 to 4,213.
- **Fix.** The owner counts the database's keys in one order, from their heads, under a pin. A count's pin takes no backup's place, and if it is lost the count goes on until a record proves to have moved.
  Expired keys now count until they are deleted, as in every other partition. An owner of 513b6629 answers the order with its whole count, and the front then adds up pages as before.

| Other cures | Why not |
|---|---|
| Take the listed keys of other databases from the partition's atomic count | It is wrong while another database changes. |
| Count the pages of a backup's snapshot | It is exact, but reads every value of 16 partitions. |
