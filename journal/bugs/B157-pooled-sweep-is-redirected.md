# B157: keys that a node lists are redirected on its other connections

- **Status.** Open. It is new since 0.3.0, which deleted every key in 2 runs of 2 on a steady fleet.
- **Found by** running programs that follow 0.3.0's manual against this release.
- **Shows as** `MOVED` with no fault, for go-redis's `ForEachMaster` with `node.Scan` and `node.Del`, while four goroutines read through the same cluster client.
  It left 1,420 to 1,989 of 2,000 keys, in 5 runs of 5. With no other goroutine it deleted all, so a program's own tests can pass.
  `valkey-cli -p P --scan | sed 's/^/DEL /' | valkey-cli -p P`, for each node, left 1,289 of 2,000.
- **Promise.** Programs of 0.3.0 go on working, or `CHANGELOG.md` gives the step. It only says that a program needs no change if it uses the keys "on the connection that listed them".
  This program seems to, and nothing says what the others must do.
- **Cause.** The lister lists every key, but `is_scanning` (`commands/keyed.rs`) spares only the connection that listed. go-redis's client of a node is a pool, and follows no redirect.
- **Suggested fix.** Give the step: use listed keys through the cluster client (`valkey-cli -c`), and never through a node's pool. Or, while a scan is under way,
  let the lister serve any key to that address's go-redis connections.
- **Test.** `tests/known-bugs/run BINARY B157` (`pooled_sweep_is_redirected`).
