# B134: in a rolling restart, default ioredis scans no keys and reports no error

- **Status.** Fixed, by [the last section](#the-elders-were-removed). It showed in 3 runs of 3 on `35b3e5e`. The control passed. So did one run on 0.3.0, whose nodes covered a leaver's keys for 30 s.
- **Found by** following up [B125](B125-scan-after-a-redirect.md) with the version and settings that the manual names.
- **Shows as** a sweeper with ioredis 6.2.0 listing **0 keys of 100**, scan after scan, once the lister and then its successor have been restarted at their addresses. No request fails.
  A client that also sends commands with keys recovers when one of them makes it fetch a map.
- **Promise.** "The result is complete, or some call fails, however old the map and however long you pause" (`docs/commands.md`).
- **Cause.** The argument in `control/src/listers.rs` takes a client's map to be one that some node gave out. ioredis removes a node from `nodes()` when its connection closes, and fetches no map for that.
  So its map is an old one less every node that has restarted. `Seniority::revise` prefers an address that has listed before, which is just such a node, and those that are left list nothing.
- **Elsewhere.** The test found a shorter way: ioredis drops a killed lister at once, while the seats show it until the takeover. A scan in between listed nothing.
- **Fix.** A node tells ioredis "no keys" only if an **elder** will list: a node that has had slots since before this one did, and has just answered. Any map that names this process names its elders,
  and their connections have not ended. The elder is the lister, or else one with a lower id, which follows the same rule. With none, the node lists everything (`commands/elders.rs`).
- **Cost.** While the lister is younger than other nodes, several list for ioredis: by arithmetic about the logarithm of their number, so four of 24. Each `SCAN 0` from ioredis takes one more round trip.
- **Left.** A living lister's connection can end too. It now [tells the others](B152-paused-lister-is-forgotten.md) if it saw that. These stay, and the next redirect mends each:
  a proxy closes an idle connection in good order (`ioredis_forgets_lister --idle`); the lister never hears of the end; it sees the client under another address than the others do;
  the connections to four particular nodes end, and not all; or a node restarts before ioredis has ever connected to it. Only the first was shown.
  There, the lister gets just what it gets when a program exits, and the others just what a client with a whole map sends. So only repeats for nearly every ioredis would cover it.
- **Test.** `serving::scanning::a_library_that_drops_a_node_when_its_connection_ends_still_finds_every_key`, which fails without the fix.

These were judged on paper:

| Option | Why not |
|---|---|
| Always appoint the oldest process | After one rolling restart every address lists, for every client. |
| Every node lists everything for ioredis | It is the only complete cure, and repeats each key 96 times. |
| Fail the scan unless the lister has a connection from that client | ioredis connects only when it first needs a node, and one address has many clients. |

## The elders were removed

They left five cases open, and each needed another thing that a node cannot see. Now every node lists every key for ioredis, which the table above calls the only complete cure. That deleted the elders,
the record of estranged addresses and a message between nodes. The cost is the repeats: a program that scans each of 96 nodes does 96 times the work, and the manual says to scan one.

`ioredis_forgets_lister --idle` no longer shows. `serving::scanning::a_library_that_drops_a_living_lister_still_finds_every_key` now ends connections in good order too, down to the last, and fails on `9493c1a`.
What is left is an ioredis that cannot be recognised: no name, no ready check, and RESP2.
