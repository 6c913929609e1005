# B134: in a rolling restart, default ioredis scans no keys and reports no error

- **Status.** Open. It showed in 3 runs of 3 on `35b3e5e`. The control passed. So did one run on 0.3.0, whose nodes covered a leaver's keys for 30 s.
- **Found by** following up [B125](B125-scan-after-a-redirect.md) with the version and settings that the manual names.
- **Shows as** a sweeper with ioredis 6.2.0 listing **0 keys of 100**, scan after scan, once the lister and then its successor have been restarted at their addresses. No request fails.
  A client that also sends commands with keys recovers when one of them makes it fetch a map.
- **Promise.** "The result is complete, or some call fails, however old the map and however long you pause" (`docs/commands.md`).
- **Cause.** The argument in `control/src/listers.rs` takes a client's map to be one that some node gave out. ioredis removes a node from `nodes()` when its connection closes, and fetches no map for that.
  So its map is an old one less every node that has restarted. `Seniority::revise` prefers an address that has listed before, which is just such a node, and those that are left list nothing.
- **Suggested fix.** Always give the post to the oldest process, while former listers' addresses go on listing. A map that has lost only restarted nodes then keeps a lister, at the cost of more repeats.
  A connection that is closed for another reason would still hide the lister, so also tell users of ioredis to call `refreshSlotsCache()` before a scan, or to use `CLUSTERSCAN`.
- **Script.** `ioredis_forgets_lister`.
