# B226: `DBSIZE` was wrong while another database was written

- **Found by** outside testing of gateways.
- **Showed as** answers from 0 to 300, for 100 keys that nobody changed.
- **Cause.** A listing of the other databases was subtracted from a count of another moment. And `SELECT` noted a database in the background, so its first keys could be there before the note.
- **Fix.** S64. Listing all fifteen databases' partitions would need no notes, but would make `DBSIZE` a scan in clusters that use only database 0. A count for each database would change the partitions' format.
- **Tests.** `database_0_is_counted_alone_while_others_are_begun_and_written`.
- **Cost.** A front's first `SELECT` of a database waits for one operation. One case is left. If the very first note of a database takes over 100 ms, other fronts may count its keys until the note is saved. Waiting longer would make that database depend on the catalog's node.
