# B508: after a rolling restart, a cluster client's scan repeats every key

- **Status.** Open. No node can tell this client from one that needs the repeats.
- **Found by** outside testing of upgrades.
- **Shows as** 200 or 300 keys for 100, for good, after four nodes have restarted in turn at their addresses. `CLUSTERSCAN`, a gateway and the any-key port list each key once.
- **Cause.** An address that has been the lister goes on listing, for the clients whose maps name no other.
- **Scripts.** `scan_after_rolling_restart --once` shows it with redis-py. Without the flag it is the guard for what the repeats buy.

## Why the repeats cannot simply end

Take nodes A, B, C and D, and any one key.

1. If a client with the whole map gets the key once, exactly one node lists it. Say that is A.
2. While A was restarting, clients were given the map B, C, D. Any other would have left some slot unserved.
3. redis-py and Lettuce keep a map until a request fails or is redirected, and an idle client reconnects without either.
4. Such a client sends B, C and D the same bytes as the first one, perhaps from the same host. So it gets no key, and no error.

After a rolling restart, step 2 holds for every node. So either some scans repeat keys, which `SCAN` allows, or some miss them, which it does not.

| Option | Result |
|---|---|
| A former lister stops after 10 s | Built: [the patch](../../experiments/listers-expire.patch). A scan of each node gave 100 keys. But of four idle redis-py clients, one found **0 of 100**, with no error (one run each). Without the patch all four found 100. |
| Each node lists what it owns, as Valkey's do | The same client misses A's quarter ([B26](B26-old-map-misses-keys.md)). |
| Keep an address only if a map that needs it was given out | Sound, but clients fetch maps at every restart, so only a cluster with no clients gains. |
| A former lister stays silent if the client's host has just asked the lister | Two programs on one host can hold different maps. |
| Maps leave the absent lister one slot | Exact, but that slot is down for each restart of that node. |
| Each map names one node by a second port, and only that port lists | Exact for a map of any age, since the client then shows what its map says, and it would replace the listers. But every node needs another port that clients can reach, and where they cannot, slots are down. |

All but the first were judged on paper.
