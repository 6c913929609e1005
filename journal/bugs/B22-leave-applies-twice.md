# B22: a planned leave cut a pipeline in two

- **Found by** a black-box test with redis-py behind a load balancer.
- **Showed as** 192 `INCR`s applied twice, with no error.
- **Cause.** The leaver stopped taking requests wherever it was, and redis-py sent the whole pipeline again.
- **Fix.** It [withholds replies until the client is quiet](../refusals-are-final.md#closing-between-bursts), and then answers and closes.
- **Cost.** A leave takes 0.1 s longer, or up to 10 s for a client that never stops. A sender that stalls for over 100 ms in mid-pipeline can still be cut there.
- **Elsewhere.** Connections that are closed after a refusal or a pause go the same way. A node that is cut off, or out of buffers, still closes at once.
- **Tests.** `serving::given_up::a_leaver_closes_only_between_a_clients_pipelines`.
- **A wrong guess** was that an empty input with everything answered marks the end of a pipeline.
