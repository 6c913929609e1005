# B1051: no backup starts if `DBSIZE` takes over 6 s

- **Status.** Open. Every run fails, for a count that only draws the progress bar. 0.4.0 has it too.
- **Found by** outside testing of the operator's tools.
- **Shows as** exit 1 after a minute, with `gave up after 60s: no answer from …`, from a healthy cluster. The script has 3 million keys in database 1, and a memory node with `--bandwidth 100Mbit`, so that `DBSIZE` takes 20 s. The same keys in database 0 are saved in 15 s.
  It was not shown on a link with no cap, but that is near: `DBSIZE` took 7.5 s with 8 million keys and two copies, and 5.8 s with 11.5 million and one copy. Both of those backups exited 0. A database may hold 12 million.
- **Promise.** docs/commands.md: a numbered database "holds as many keys as one hash tag", and "Backups hold all databases".
- **Cause.** `run` in `crates/transfer/src/backup.rs` first calls `Cluster::key_count`, which sends `DBSIZE` with the usual time-out of 6 s. That reads the head of every record in the numbered databases' partitions, also in database 0. Each try starts a new count. By the code, `export` does the same.
- **Script.** `large_database_bars_backups`. It showed in 2 runs of 2, and in 1 of 1 with 0.4.0. The control passes.
- **Suggested fix.** Take the bar's length from a count that reads no records, or go on without one if the first `DBSIZE` fails.
