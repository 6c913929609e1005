# B206: restore and export deleted the destination's own functions

- **Found by** outside testing of the tools.
- **Showed as** exit 0, an empty `FUNCTION LIST`, no `notify-keyspace-events` and a wrong `DBSIZE`.
- **Cause.** The source's catalog was loaded as a key, over the destination's.
- **Fix.** S62. The tool reads the catalog's fields, and sends `FUNCTION LOAD`, `CONFIG SET` and `SELECT`. So the user's rights and the cluster's checks apply, which they would not to a merge in the server. Backups keep their format.
- **Tests.** `a_destination_gains_libraries_and_loses_none`, with real processes.
- **Cost.** The tool's user needs those commands. A plain restore or import exits 1 where it replaced a different library of the same name. An earlier release's `restore` fails at the catalog.
