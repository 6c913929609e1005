Status: open. It still showed in one run on `fc0a153`.

# B76: after a planned leave, a quiet go-redis client's transactions and watches fail

- **Found by** running go-redis 9.17.2 through leaves on 0.3.0. It was not tried on a Valkey cluster.
- **Showed as** "connection refused" for 12 of 12 `TxPipelined` and 12 of 12 `Watch`, in 2 runs. Commands and plain pipelines recovered, 24 of 24.
  The clients were connected, and the leaver stayed its 11 s. The control passed.
- **Cause.** `compute/src/node/leaving.rs` (`map_life`) takes the client's map to expire. go-redis uses an old map once more while it reloads, and these two paths do not recover within the call.
- **Suggested fix.** The node cannot tell an idle client. Advise `ReloadState` every second for leaves too.
- **Test.** `tests/known-bugs/run BINARY B76` (`go_quiet_client_after_leave`).
