# B170: B161's redirect fails blocking redis-rs's pipelines for good

- **Status.** Fixed. It came with [B161](B161-blocking-redis-rs-keeps-gone-node.md)'s fix, and was never released. 0.3.0 fails the script earlier, at the joins ([B77](B77-redis-rs-blocking-pipeline-after-join.md)).
- **Found by** reading that fix beside the library's source, and running pipelines of three keys through joins and a leave.
- **Showed as** `MOVED` for 59 to 81 of each 100 pipelines until the run ended, in 2 runs of 2, though the leaver never had one of their keys. Without the leave, and on `b754243`, none of 500 failed.
- **Promise.** "Joins and leaves give these libraries no errors" (`docs/clients.md`).
- **Cause.** `pipelines::takes_news` redirected a pipeline's share of one command. A pipeline fetches no map, so the slot was sent there again, and that closed the connection.
  The library reopens it with one `PING`, so it was no longer known as blocking, and every slot that had moved was redirected from then on.
- **Fix.** A connection that has pipelined is not told. The script then passed, in one run.
- **Cost.** Such a client's single commands do not recover once a node has gone (`rs_sync_keeps_gone_node --pipelined`).
- **Left.** By the code, a connection that has carried only shares of one command is still told, and fails in this way.
- **Test.** `serving::libraries::blocking_redis_rs_is_redirected_once_when_its_map_names_a_node_that_has_gone`, which fails without the fix. The script is `rs_pipelines_meet_news`.
