# B207: `restore --only-missing` left out all functions, and exited 0

- **Found by** outside testing of the tools.
- **Showed as** "Function not found", if any client had sent `SELECT 1` to the destination.
- **Cause.** That made the catalog, so `TENURE.LOADNX` skipped the backup's whole.
- **Fix.** S62, as in [B206](B206-restore-deletes-functions.md). Import had the same outcome from another cause: it took any error from `FUNCTION LIST` for no functions. It now exits 1 unless `INFO` shows that there are none.
- **Tests.** `a_destination_gains_libraries_and_loses_none`, with real processes. Also `an_import_fails_if_it_may_not_read_the_libraries_that_there_are`.
- **Cost.** None beyond that of B206.
