Status: open. It still showed in 2 runs of 3 (not on `f6f1426`; on `d247c4c`; on `fc0a153`, where 5 pipelines also got errors).

# B73: a plain join applies part of a redis-rs pipeline twice

- **Found by** running redis-rs 1.8.6, with its defaults, through joins and leaves on 0.3.0. It was not tried on a Valkey cluster.
- **Showed as** 3 of 4,138 and 3 of 4,632 pipelines of 500 `INCR`s (2 runs of 2), and 5 under a mixed load. There was no error, and no connection closed.
  Pipelines of 4 (`--small`): 0 of 298,124. The control passed.
- **Cause.** A pipeline is admitted a window at a time (`compute/src/client/output.rs`: 192 requests, and by the code 32 on a new connection), and each request is redirected
  by itself (`commands/keyed.rs`, `redirection`). So the front is applied, the rest gets `MOVED`, and redis-rs resends all of it. The excess was mostly 192 or 384.
- **Suggested fix.** Forward a slot's requests, and do not redirect them, until the burst that was admitted for it ends.
- **Test.** `tests/known-bugs/run BINARY B73` (`rs_join_applies_twice`, which needs luck).
