# B152: after a short pause of the lister, ioredis scans no keys and reports no error

- **Status.** Fixed. It showed in 3 runs of 3 on `0afdc07`, at the first or second pause. The control passed. Ten pauses on 0.3.0 did not show it, nor did a run of 35 s on `35b3e5e`, so it seems to be a regression.
- **Found by** looking for ways in which a node closes connections and stays an elder ([B134](B134-ioredis-forgets-the-lister.md)), and pausing the lister under `loads.library_scans`.
- **Shows as** a sweeper with default ioredis 6.2.0 listing **0 keys of 100**, scan after scan, once a lister with two threads has paused for 135 to 162 ms. It was still so 6 s later.
  A client that also writes recovered, through its next redirect. Nodes with one thread did not show it in three runs of 55 s, with pauses of 140 to 190 ms.
- **Promise.** "The result is complete, or some call fails" (`docs/commands.md`). The manual warns only of a network that ends connections.
- **Cause.** The node wakes in mid-takeover, and loses only some partitions: 16 of about 21 in the run whose logs were read. So it stays the lister, and an elder of the others.
  But after any loss, `disown_what_waits` (`serving/waking.rs`) retires every connection that was active within 250 ms of the pause, even one that has only scanned. ioredis drops the node, and fetches no map.
- **Elsewhere.** A living node also ends a connection when its buffers are full, for `CLIENT KILL`, a protocol error or an unread pipeline, once a refused slot is asked for again,
  when it has no room for a client, and while it is cut off. A network or the client's own `socketTimeout` can end one too.
- **Fix.** One rule covers them, and no close was changed. A node remembers each address from which an ioredis connection has ended, unless the client ended it with nothing unanswered (`client/estranged.rs`).
  Before another node says "no keys", it asks the elder about the client's address. If that one may have been dropped, it asks the next, and with none left it lists.
- **Cost.** A client that dies with requests in flight looks lost to every node, and an address is never forgotten. So the fourth elder is trusted without a reason. Among nodes of one age,
  up to four then list for ioredis at that address, until they are replaced. Compute nodes have one more kind of question for each other.
- **Left.** See [B134](B134-ioredis-forgets-the-lister.md).
- **Test.** `serving::scanning::a_library_that_drops_a_living_lister_still_finds_every_key`, which fails without the fix. It has no pause, so the script `paused_lister_is_forgotten` stays.

These were judged on paper:

| Option | Why not |
|---|---|
| Retire ioredis's connection only when a write is refused | It covers one of the ways, and a retry that finds the connection closed fetches no map if another node serves it. |
| Count every close | Once any program had exited without `QUIT`, the next one on its host would get each key four times. |
| Forget an address when it connects again | That may be another client on the host. |
| Trust no elder without a reason | After one client's crash, every node would list every key for its host. |
