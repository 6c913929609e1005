# B161: blocking redis-rs's single commands keep failing once a node has gone

- **Status.** Open. 0.3.0 has it too, but there the next move of any slot ends it. Now nothing does, for a client that has once sent a pipeline.
- **Found by** running redis-rs 1.8.6's blocking cluster client through a kill, with its defaults and with the manual's tuning. It was not tried on a Valkey cluster.
- **Shows as** `Connection refused` for every single command on the gone node's keys, 30 of 100, until the run ended 20 s later. A kill does it, and so does a leave while the client is idle.
  A later join healed a client that had never pipelined. One that had sent one `cluster_pipe()` still failed 34 of 100 after two joins, in 3 runs of 3. On 0.3.0 it recovered at the first redirect, in 2 of 2.
- **Promise.** Waits of at most 5 s. `docs/clients.md` gives redis-rs 1.3 s and no error after a kill, which holds only for its asynchronous client. Its remedy for pipelines, "send a single command for one of their keys",
  does not work: that command fails too. [B77](B77-redis-rs-blocking-pipeline-after-join.md) says the same.
- **Cause.** The blocking client fetches a map only after `MOVED`. After a refused connection it tries the same address again (`RetryMethod::Reconnect`).
  And since B77's fix, `pipelines::keeps` forwards the single commands of a connection that `has_pipelined`, so no living node ever redirects it.
- **Suggested fix.** Once a node has left the map, redirect one lone request of each such connection that is older, even if only to the node itself. Make the manual's remedy a new connection after any I/O error, and say that its table is for the asynchronous client.
- **Test.** `tests/known-bugs/run BINARY B161` (`rs_sync_keeps_gone_node`, also with `--leave` and `--pipelined`).
