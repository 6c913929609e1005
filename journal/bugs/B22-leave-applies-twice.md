# B22: a planned leave cut a pipeline in two

- **Found by** a black-box test with redis-py behind a load balancer.
- **Showed as** 192 `INCR`s applied twice, with no error.
- **Cause.** The leaver stopped taking requests wherever it was, and redis-py sent the whole pipeline again.
- **Fix.** It [withholds replies until the client is quiet](../refusals-are-final.md#closing-between-bursts), and then answers and closes.
- **Cost.** A leave takes 0.1 s longer, or up to 10 s for a client that never stops. A client with long pipelines can take 3 s more.
- **A sender that stalled for over 100 ms** in mid-pipeline was still cut there. After a burst of 2 KiB or more, a leaver now wants 3 s of quiet, and other closes 1 s. That is free if no reply is owed. redis-py, which sends
  a pipeline in pieces that end between requests, times each reply by itself: it gets one of the withheld replies every 100 ms, and so can neither time out nor finish.
- **Not covered:** a longer stall, or one that outlasts the withheld replies; and a stall of over 100 ms, exactly between two requests, by another library that is owed replies. Those may time a whole pipeline, and would send it again if made to wait.
- **Why no more can be done.** The node has run the front, and must end some time. After that the sender's next piece meets a reset before it reads any reply, and it starts again. To hold the front back instead, the node would have to know
  where a pipeline ends, and RESP does not say. A longer wait only moves the limit. `leave_cuts_stalled_pipeline` shows it with a stall of 5 s: 1,000 increments counted to 1,177.
- **Elsewhere.** Connections that are closed after a refusal or a pause go the same way. A node that is cut off, or out of buffers, still closes at once.
- **Tests.** `serving::given_up::a_leaver_closes_only_between_a_clients_pipelines` and `bursts::a_leaver_waits_for_a_sender_that_stalls_within_a_long_pipeline`.
- **A wrong guess** was that an empty input with everything answered marks the end of a pipeline.

## The argument, checked

A node could stop running requests long before it ends, and refuse the rest. But for any such moment, a pipeline can begin before it and stall until the node has gone. Its front has then run, and its sender has read nothing.
The refusals would also be errors in every leave. Holding requests back unrun needs the pipeline's end, since a client that awaits a reply sends the same bytes as one that has stalled. So the argument holds.

Valkey 9.1, with a replica to go on and SIGTERM at the same moment, also counted to 1,177, in 3 runs of 3. It did so in the control too, with a stall of 1 s, which Tenure waits out.
