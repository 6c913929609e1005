# B243: a user that may not change libraries rewrote them

- **Found by** outside testing of users and scripts.
- **Showed as** another user running the code that a user with `+@all -function|load` had put into `\xffdb{16}\xffcatalog` with `HSET`.
- **Cause.** Database 0 stored every name as it was, so the catalog's key was one of its names. Users with all keys skip the check of keys.
- **Fix.** S61: such a name is escaped, and is an ordinary key of database 0. Two more ways in were found by reading. `TENURE.LOAD` and its kin now refuse the catalog. And a gateway's user, whose orders are not checked, must be allowed to change libraries and settings.
- **Tests.** `no_name_reaches_another_database_or_the_catalog`, with real processes, `no_command_writes_the_catalog`, and `a_user_that_may_not_change_the_catalog_may_not_be_a_gateway`.
- **Cost.** A test of each key's first byte. A gateway's user needs two more rights. A node of an earlier release keeps the hole for its own clients and for the scripts that it runs.
