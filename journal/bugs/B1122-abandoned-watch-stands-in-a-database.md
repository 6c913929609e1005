# B1122: in a numbered database, an abandoned watch still stands in for one at another node

- **Status.** Fixed. 0.5.0 has it too. It is what the fix of B904 left.
- **Found by** an attempt to break the fixes.
- **Shows as** an ioredis cluster client, named `watch:…` and with `db: 1`, committing over a rival's write. It had abandoned a watch at one node, and watched another key at a second, which was then killed.
  It needs no relays, and no fault either: it is enough that the transaction's key maps to the first node, as it may in a numbered database.
- **Promise.** docs/promises.md: `WATCH` misses no change. docs/clients.md: with such a name, a lost watch is an error, and "on the cluster port, `EXEC` also returns null if such a client has since watched a key of the same slot through another node, and that key has been written".
- **Cause.** `with_way` in front/src/commands/watch.rs adds no way once a database is selected. But a cluster library still routes by each name's own slot, so it has a connection to the database at every node, and none is ever redirected.
- **Script.** `abandoned_watch_stands_in_a_database.py`, also with `--no-fault`.
- **Fix.** A named client's watch has its way in every database. Leaving it out was a guess that such a client has one connection.
- **Test.** `nor_does_one_in_a_numbered_database`.
