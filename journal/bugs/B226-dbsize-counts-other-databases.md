# B226: `DBSIZE` was wrong while another database was written

- **Found by** outside testing of gateways.
- **Showed as** answers from 0 to 300, for 100 keys that nobody changed.
- **Cause.** A listing of the other databases was subtracted from a count of another moment. And `SELECT` noted a database in the background, so its first keys could be there before the note.
- **Fix.** S64. Listing all fifteen databases' partitions would need no notes, but would make `DBSIZE` a scan in clusters that use only database 0. A count for each database would change the partitions' format.
  At first `SELECT` waited 100 ms for the note, and after that other fronts could count the keys. Now it is the write that waits, and it is refused if the note fails. That also covers tools, which name keys as they are stored, at fronts where they selected nothing.
- **Tests.** `database_0_is_counted_alone_while_others_are_begun_and_written`, and `a_database_gets_no_key_until_it_has_been_noted`.
- **Cost.** A front's first write to a database needs the catalog's node once, and gets `TRYAGAIN` while that is out of reach. In a full pool, a database that has never been used answers `OOM` to every write but `DEL` and `UNLINK`. Reads need no note.
