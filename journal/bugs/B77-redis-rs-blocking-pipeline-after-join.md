# B77: after one join, redis-rs's blocking pipelines keep failing

- **Found by** running redis-rs 1.8.6, with its defaults, through joins and leaves on 0.3.0. It was not tried on a Valkey cluster.
- **Showed as** `MOVED` errors for 2,306 of 2,514 and 1,607 of 1,750 `cluster_pipe()` pipelines, until the run ended: 12 s, and 45 s under a mixed load. The control passed.
- **Cause.** The library's `recv_all_commands` takes an error reply as a value, so it neither retries nor fetches the map.
- **Fix.** Its pipelines are forwarded (`commands/pipelines.rs`). The blocking client is known by the two `PING`s that it begins with. One node's share of a pipeline can be a single command, so a connection that has once
  pipelined is redirected only in transactions, or by a leaver.
- **Cost.** Such a client takes an extra hop for moved slots until then. So may an asynchronous one that happens to send two `PING`s first.
- **Left.** No reply makes `cluster_pipe()` fetch a map, so once a node has gone its pipelines fail until a single command [to a living node](B161-blocking-redis-rs-keeps-gone-node.md) does: `rs_sync_pipeline_after_join --leave`.
  By the code, `MOVED` still reaches a connection that has carried only shares of one command, or that was opened again outside a fetch of the map.
- **Test.** `serving::libraries::pipelines_are_forwarded_for_libraries_that_would_report_their_redirects`, which fails without the fix. The script passed 3 runs of 3.
