# B222: go-redis sends a whole pipeline again behind a refusal

- **Found by** outside testing of gateways.
- **Symptom.** After an outage of 3 s, a pipeline's later writes applied twice.
- **Cause.** go-redis repeats a pipeline whose first reply is `TRYAGAIN`, whatever the other replies are.
- **Fix.** If a write may follow, go-redis is told `ERR TRYAGAIN`, which it reports. Refusing the rest would not do: those of healthy slots have run by then.
- **Test.** `gateway::refusals::no_refusal_asks_for_a_saved_write_to_be_sent_again`.
- **Without a name.** Since [B442](B442-redis-rs-resends-pipeline.md), go-redis 9 is recognised by its greeting. By their source, which was read and not run, earlier ones repeat no pipeline for an error reply.
  redis-rs 1.8.6's cluster client sends `PING` or `READONLY` once it has logged in, so any nameless client that does is treated as redis-rs. A `PING` before the login does not count, since Tenure's own tools send one. The test is `a_nameless_client_that_checks_its_connection_as_redis_rs_does`.
- **Cost.** Their programs see that error where the library used to retry. So do other nameless clients that begin so, for a refusal beside a write of the same pipeline.
