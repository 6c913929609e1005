# B442: redis-rs applied a pipeline's writes twice

- **Found by** outside testing of client libraries.
- **Showed as** one `INCR`, pipelined before a `BLPOP` or many `GET`s, that made 2: in a leave, a gateway's clean stop, or an outage.
- **Cause.** Its asynchronous cluster client repeats a whole pipeline if any reply is `MOVED` or `TRYAGAIN`. B222's fix looked only behind a refusal, and only for go-redis.
- **Fix.** S113. A burst records all that may write or publish, scripts and commands over several slots included. Beside any of those, redis-rs and libraries of unknown name get `ERR TRYAGAIN`.
  A blocked command behind a write is forwarded, as is what follows a blocking pop in its slot. A go-redis 9 with no name is known by its lower-case `hello`.
- **Rejected.** `ERR TRYAGAIN` for all clients would break programs that retry single commands by their code, as the manual says to.
- **Tests.** `gateway::outages::no_library_gets_a_refusal_for_which_it_would_repeat_a_write`, and `a_node_that_leaves_redirects_no_part_of_a_pipeline_that_blocks_beside_a_write`.
- **Cost.** redis-rs reports an outage of over 3 s where it used to retry, also when the write was another task's on the same connection. A blocked command behind a write can keep a leaver for 35 s.
- **Sharded messages.** An `SPUBLISH` ran beside a `MOVED` for its own slot, which Valkey Cluster does not allow. S120 mends that: `a_pipeline_with_a_sharded_message_is_redirected_whole_or_not_at_all`.
- **Left open.** On the cluster port, a `PUBLISH` runs even if the rest of its pipeline gets `MOVED`, so redis-rs publishes it twice (`rs_redirect_publishes_twice`). The same script fails on Valkey Cluster, for the same reason (`loads.on_valkey`).
  Redirecting the message too would be worse: on a shared connection it may begin another task's pipeline, whose writes would then repeat. A redis-rs or go-redis 8 that gives no name cannot be recognised.
