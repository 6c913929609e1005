# B1047: after going back to 0.4.0, `DBSIZE` counts another database's keys

- **Status.** Open, and small. A wrong answer, until some client selects that database again. It was a lead.
- **Found by** outside testing of the operator's tools.
- **Shows as** `DBSIZE` 110 in database 0, where `KEYS` lists 100, and 10 after `FLUSHDB`. Database 3 was first used when every node and gateway was of 0.5.0, as the changelog asks, and before `migrate`. No key is lost.
- **Promise.** CHANGELOG.md: "Before step 4, steps 3 and 2 with the old release undo the upgrade."
- **Cause.** 0.4.0 counts a numbered database apart only once a `SELECT` has recorded it. A database that is first selected under 0.5.0 has no such record, also while the pool is at level 4. The control shows that; the code was not traced.
- **Script.** `going_back_miscounts_database_0`, which needs `OLD_BINARY`. It showed in 2 runs of 2, and the control passes.
- **Suggested fix.** Go on recording the first `SELECT` while the pool is at level 4.
