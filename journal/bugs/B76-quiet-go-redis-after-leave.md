Status: open, and beyond any server.

# B76: after a planned leave, a quiet go-redis client's transactions and watches fail

- **Found by** running go-redis 9.17.2 through leaves on 0.3.0.
- **Showed as** "connection refused" for 12 of 12 `TxPipelined` and 12 of 12 `Watch`, in 2 runs. Commands and plain pipelines recovered, 24 of 24.
  The clients were connected, and the leaver stayed its 11 s. The control passed.
- **Cause.** `compute/src/node/leaving.rs` (`map_life`) takes the client's map to expire. go-redis uses an old map once more while it reloads, and these two paths do not recover within the call.
- **Why it stays.** An idle go-redis reads no socket and runs no timer, so nothing reaches it. Its next call dials the old address, and `Watch` tries only that one. A leaver that stayed longer would only move the limit.
  On a Valkey 9.1 cluster, after a node was emptied, removed and stopped, the same 3 of 3 transactions and 3 of 3 watches failed. The manual gives the remedy.
- **Test.** `tests/known-bugs/run BINARY B76` (`go_quiet_client_after_leave`).
- **On Valkey Cluster 9.1,** by `loads.on_valkey`, the script's six watches got the same error, in both runs. Its transactions passed there, but that depends on the key.
  With twelve keys, on either server, all transactions failed whose keys had gone to one of the two nodes that stayed, and none of the others. By its source, go-redis retries `MULTI` and `EXEC` at a random slot's node, and fails if that is the key's.
