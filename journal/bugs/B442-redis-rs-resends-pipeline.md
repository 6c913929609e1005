# B442: redis-rs applied a pipeline's writes twice

- **Found by** outside testing of client libraries.
- **Showed as** one `INCR`, pipelined before a `BLPOP` or many `GET`s, that made 2: in a leave, a gateway's clean stop, or an outage.
- **Cause.** Its asynchronous cluster client repeats a whole pipeline if any reply is `MOVED` or `TRYAGAIN`. B222's fix looked only behind a refusal, and only for go-redis.
- **Fix.** S113. A burst records all that may write or publish, scripts and commands over several slots included. Beside any of those, redis-rs and libraries of unknown name get `ERR TRYAGAIN`.
  A blocked command behind a write is forwarded, as is what follows a blocking pop in its slot. A go-redis 9 with no name is known by its lower-case `hello`.
- **Rejected.** `ERR TRYAGAIN` for all clients would break programs that retry single commands by their code, as the manual says to.
- **Tests.** `gateway::outages::no_library_gets_a_refusal_for_which_it_would_repeat_a_write`, and `a_node_that_leaves_redirects_no_part_of_a_pipeline_that_blocks_beside_a_write`.
- **Cost.** redis-rs reports an outage of over 3 s where it used to retry, also when the write was another task's on the same connection. A blocked command behind a write can keep a leaver for 35 s.
- **Messages.** An `SPUBLISH` ran beside a `MOVED` for its own slot, which Valkey Cluster does not allow. So did a `PUBLISH`, as it does there. S120 mends both: `a_pipeline_with_a_message_is_redirected_whole_or_not_at_all`, which fails on 513b6629.
- **A wrong guess** kept the case of `PUBLISH` open: that it has no slot, so that on a shared connection it might begin another task's pipeline, whose writes would repeat if it were redirected.
  But redis-rs 1.8.6 routes it by its channel, and answers `CrossSlot` itself if the pipeline's keys lie elsewhere.
- **With the library itself,** 48 tasks sent pipelines of `INCR` and `PUBLISH` in three orders, half of them on one shared connection, through three joins and a leave.
  On 513b6629, 36, 39 and 36 messages were heard twice, of 34,000 to 50,000. With the fix none was, in three runs of about 20,000 on a debug build. No run had an error or a wrong count.
- **Left.** A redis-rs or go-redis 8 that gives no name cannot always be recognised. That is the assumption that [clients do not resend writes](../../docs/promises.md#about-clients).
