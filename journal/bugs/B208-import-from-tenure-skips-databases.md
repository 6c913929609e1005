# B208: import from a Tenure left out databases 1 to 15, and exited 0

- **Found by** outside testing of the tools.
- **Showed as** 20 of 70 keys copied.
- **Cause.** Import learns a source's databases from `INFO keyspace`, where Tenure names only `db0`.
- **Fix.** Import refuses a Tenure, and names `export`. Asking each database for its size was the other option. But import's checks that a source is whole also rest on `INFO`, and would prove nothing there.
- **Tests.** `an_import_refuses_another_tenure`.
- **Cost.** Whoever imported from a Tenure, which the manual never offered, must export instead.
