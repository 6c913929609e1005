# B157: keys that a node lists are redirected on its other connections

- **Status.** Fixed for go-redis. It is new since 0.3.0, which deleted every key in 2 runs of 2 on a steady fleet.
- **Found by** running programs that follow 0.3.0's manual against this release.
- **Shows as** `MOVED` with no fault, for go-redis's `ForEachMaster` with `node.Scan` and `node.Del`, while four goroutines read through the same cluster client.
  It left 1,420 to 1,989 of 2,000 keys, in 5 runs of 5. With no other goroutine it deleted all, so a program's own tests can pass.
  `valkey-cli -p P --scan | sed 's/^/DEL /' | valkey-cli -p P`, for each node, left 1,289 of 2,000.
- **Promise.** Programs of 0.3.0 go on working, or `CHANGELOG.md` gives the step. It only says that a program needs no change if it uses the keys "on the connection that listed them".
  This program seems to, and nothing says what the others must do.
- **Cause.** The lister lists every key, but `is_scanning` (`commands/keyed.rs`) spares only the connection that listed. go-redis's client of a node is a pool, and follows no redirect.
- **Fix.** For 30 s after it has given keys to go-redis, a node redirects none of that address's go-redis connections (`shared/sweepers.rs`). That library can do without, since its maps expire.
- **Cost.** Until then, that host's requests for slots that have left the lister take an extra hop.
- **Left.** Other clients must use the keys through a cluster client (`valkey-cli -c`), or on the connection that listed them. They learn of moves only from redirects, so a steady sweeper would keep their maps old for good.
  They get errors, and no wrong answer. So does a go-redis connection that has redirected that slot before.
- **Test.** `serving::scanning::keys_that_a_pool_has_listed_can_be_deleted_on_any_of_its_connections`, which fails without the fix.
