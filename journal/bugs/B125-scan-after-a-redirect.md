# B125: after a redirect, scans by iovalkey and ioredis 5.4 fail once, and then list no keys

- **Status.** Open. It showed in 3 runs of 3 on `35b3e5e`, and not on 0.3.0 (2 runs), so it is a regression. The control passed.
- **Found by** running libraries and versions that the manual does not name through a join, beside 0.3.0.
- **Shows as** `TRYAGAIN an earlier request on this connection was refused` from `scanStream()`, any time after one write was redirected from the lister. Every later scan of `nodes("master")`
  **succeeds with 0 keys of 100**, until something makes the client fetch a map. iovalkey 0.4.0 and ioredis 5.4.1 show it with their defaults.
  Predis 1.1.10 needs no event, because it guesses nodes until its first `MOVED`: its scans get that error, and then "Error while reading line from the server". redis-rb 4.8.0 got the `TRYAGAIN` after a leave.
- **Promise.** "The result is complete, or some call fails" (`docs/commands.md`); joins cause no error (`docs/promises.md`); "a program that asks every node ... needs no change" (`CHANGELOG.md`).
- **Cause.** `in_order` (`commands/keyed.rs`) bars `SCAN`, `DBSIZE` and `FLUSHALL` for good behind a redirected write, and closes the connection, unless `sweeps_apart` knows the library's name.
  Those versions send no name: **iovalkey never does**, so its entries in the lists of names match nothing. By the code, Jedis and Lettuce are barred too.
  ioredis drops a node from `nodes()` when its connection closes, and fetches no map for that. The node that it drops is the only one that lists.
- **Suggested fix.** Let a redirect that has been sent bar no sweep, for any client: a sweep goes to one address, so no cluster client orders it with the commands that it routes.
  At the least, treat `Habit::ChecksReadiness` as ioredis in `sweeps_apart` and `sends_scripts_once`.
- **Script.** `scan_after_redirect`. It uses ioredis 6.2.0 with `disableClientInfo`, which sends what those versions do.
