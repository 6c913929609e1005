# B153: a join hangs a GLIDE client that is scanning

- **Status.** Open, and beyond any server that redirects. It is in 0.3.0 too, where four of six scanning clients hung at one join. On `0afdc07` some client hung in four of nine runs with a join.
- **Found by** running GLIDE 2.6.2's cluster scan beside its commands through joins, with `loads.library_scans`.
- **Shows as** every command of that client timing out, and a scan that never returns. One client stayed so for the rest of its run, over 100 s. Other clients went on.
  No client hung that was not scanning, nor any in a run without a join.
- **Promise.** "Joins and leaves give these libraries no errors" (`docs/clients.md`).
- **Cause.** It is the library's own. The same program hung on a Valkey 9.1.0 cluster, as slots moved to new nodes with `CLUSTER MIGRATESLOTS`: 12 of 16 clients, in 1 run of 2. With no scans none did.
  It is probably a deadlock between a scan in progress and the fetch of the map that a redirect starts.
- **Suggested fix.** Tell programs to scan with a GLIDE client that sends nothing else. Only the lister's connection is spared redirects during a scan now.
- **Test.** `tests/known-bugs/run BINARY B153` (`join_hangs_scanning_glide`).
