# B161: blocking redis-rs's single commands keep failing once a node has gone

- **Status.** Fixed, except as noted below. 0.3.0 has it too, but there the next move of any slot ends it. Here nothing did, for a client that has once sent a pipeline.
- **Found by** running redis-rs 1.8.6's blocking cluster client through a kill, with its defaults and with the manual's tuning. It was not tried on a Valkey cluster.
- **Shows as** `Connection refused` for every single command on the gone node's keys, 30 of 100, until the run ended 20 s later. A kill does it, and so does a leave while the client is idle.
  A later join healed a client that had never pipelined. One that had sent one `cluster_pipe()` still failed 34 of 100 after two joins, in 3 runs of 3. On 0.3.0 it recovered at the first redirect, in 2 of 2.
- **Promise.** Waits of at most 5 s. `docs/clients.md` gives redis-rs 1.3 s and no error after a kill, which holds only for its asynchronous client. Its remedy for pipelines, "send a single command for one of their keys",
  does not work: that command fails too. [B77](B77-redis-rs-blocking-pipeline-after-join.md) says the same.
- **Cause.** The blocking client fetches a map only after `MOVED`. After a refused connection it tries the same address again (`RetryMethod::Reconnect`).
  And since B77's fix, `pipelines::keeps` forwards the single commands of a connection that `has_pipelined`, so no living node ever redirects it.
- **Fix.** The library pings every node after it has fetched a map. So at a `PING` a node notes who has slots. Once one of those has gone, it redirects that connection's next lone request, if need be to itself (`pipelines::takes_news`).
- **Cost.** That request takes 100 ms and a new connection.
- **Undone.** At first a connection that had pipelined was told too, which failed its pipelines for good (B170). So such a client still does not recover (`rs_sync_keeps_gone_node --pipelined`).
- **Left.** Commands for the gone node's keys fail until the client sends one to a living node, since no node hears from it before (`rs_sync_keeps_gone_node --one-node`). By the code, a pool that pings at each checkout hides the old map.
- **Test.** `serving::libraries::blocking_redis_rs_is_redirected_once_when_its_map_names_a_node_that_has_gone`, which fails without the fix. The script `rs_sync_keeps_gone_node` uses the real library.
