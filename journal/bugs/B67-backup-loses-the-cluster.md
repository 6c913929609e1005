# B67: backup gave up on a healthy cluster once its first nodes were gone

- **Found by** random faults during backups.
- **Cause.** Each job had its own slot map, renewed only after its own failure, and only from the nodes in it.
- **Fix.** All jobs share one map, which a thread renews every second. Restore and import use the same client.
- **Test.** `data::backup::a_backup_outlives_every_node_that_it_began_with`, which fails on 0.3.0.
