# B214: after `restore --overwrite`, subscribers missed events and stayed connected

- **Found by** an outside reading of the code.
- **Showed as** 0 events of 20, after a `CONFIG SET` that was answered `OK`.
- **Cause.** The restore took the catalog's version back, and owners ignore a setting whose version is below one that they know.
- **Fix.** S62: a restore leaves the version and a cluster's own setting alone. By S61 no command can load a catalog.
- **Tests.** `a_destination_gains_libraries_and_loses_none`, with real processes. Also `no_command_writes_the_catalog`.
- **Cost.** `restore --overwrite` does not take the setting back to what the backup has.
