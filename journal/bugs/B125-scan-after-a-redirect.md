# B125: after a redirect, scans by iovalkey and ioredis 5.4 fail once, and then list no keys

- **Status.** Fixed. It showed in 3 runs of 3 on `35b3e5e`, and not on 0.3.0 (2 runs), so it is a regression. The control passed.
- **Found by** running libraries and versions that the manual does not name through a join, beside 0.3.0.
- **Shows as** `TRYAGAIN an earlier request on this connection was refused` from `scanStream()`, any time after one write was redirected from the lister. Every later scan of `nodes("master")`
  **succeeds with 0 keys of 100**, until something makes the client fetch a map. iovalkey 0.4.0 and ioredis 5.4.1 show it with their defaults.
  Predis 1.1.10 needs no event, because it guesses nodes until its first `MOVED`: its scans get that error, and then "Error while reading line from the server". redis-rb 4.8.0 got the `TRYAGAIN` after a leave.
- **Promise.** "The result is complete, or some call fails" (`docs/commands.md`); joins cause no error (`docs/promises.md`); "a program that asks every node ... needs no change" (`CHANGELOG.md`).
- **Cause.** `in_order` (`commands/keyed.rs`) bars `SCAN`, `DBSIZE` and `FLUSHALL` for good behind a redirected write, and closes the connection, unless `sweeps_apart` knows the library's name.
  Those versions send no name: **iovalkey never does**, so its entries in the lists of names match nothing. By the code, Jedis and Lettuce are barred too.
  ioredis drops a node from `nodes()` when its connection closes, and fetches no map for that. The node that it drops is the only one that lists.
- **Fix.** A redirect bars no scan, count or flush, for any client. The bar promised nothing: a cluster client sends these to every node, and the others know nothing of the redirect.
- **Elsewhere.** A `TRYAGAIN` from a long outage led to the same close, and so to the same empty scans. It no longer bars ioredis's on the cluster port. While a write of unknown outcome may still land, they fail and the connection stays.
  A nameless ioredis now also keeps its scripts.
- **Cost.** A client that pipelines a write and a flush to one node must await the write, as all libraries had to.
- **Tests.** `serving::refusals`: `a_slot_that_has_come_back_is_not_served_behind_its_redirect` and the end of `nothing_overtakes_a_refused_write_however_long_its_sender_stalls`. Both fail without the fix.
  The script `scan_after_redirect` passed 3 runs of 3.
