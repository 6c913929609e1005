# B152: after a short pause of the lister, ioredis scans no keys and reports no error

- **Status.** Open. It showed in 3 runs of 3 on `0afdc07`, at the first or second pause. The control passed. Ten pauses on 0.3.0 did not show it, nor did a run of 35 s on `35b3e5e`, so it seems to be a regression.
- **Found by** looking for ways in which a node closes connections and stays an elder ([B134](B134-ioredis-forgets-the-lister.md)), and pausing the lister under `loads.library_scans`.
- **Shows as** a sweeper with default ioredis 6.2.0 listing **0 keys of 100**, scan after scan, once a lister with two threads has paused for 135 to 162 ms. It was still so 6 s later.
  A client that also writes recovered, through its next redirect. Nodes with one thread did not show it in three runs of 55 s, with pauses of 140 to 190 ms.
- **Promise.** "The result is complete, or some call fails" (`docs/commands.md`). The manual warns only of a network that ends connections.
- **Cause.** The node wakes in mid-takeover, and loses only some partitions: 16 of about 21 in the run whose logs were read. So it stays the lister, and an elder of the others.
  But after any loss, `disown_what_waits` (`serving/waking.rs`) retires every connection that was active within 250 ms of the pause, even one that has only scanned. ioredis drops the node, and fetches no map.
- **Suggested fix.** Mark such a connection of ioredis as stale, and retire it only when a write is refused, since the retry makes the client fetch a map. Or end a node's standing as an elder when it has been taken over in part.
- **Test.** `tests/known-bugs/run BINARY B152` (`paused_lister_is_forgotten`).
