# B1022: loading a numbered database gets `TRYAGAIN`, with no fault

- **Status.** Open.
- **Found by** outside testing of the clients.
- **Shows as** waits of over 4 s, and then `TRYAGAIN timed out waiting for a checkpoint`, through a gateway, while eight connections load short keys into database 1. The pool has room. It began at 440,000 keys with the pool 30 ms away, and at 1.1 million with 15 ms. With 1 ms there was no error up to 5.8 million keys, but the longest wait had grown from 0.2 to 2.8 s. The same keys over database 0 waited 0.7 s at most, at 30 ms. No page names the error.
- **Promise.** docs/gateway.md: `TRYAGAIN` comes when no node serves a key for 3 s. docs/known-issues.md: "Beyond its capacity a fleet refuses nothing, and clients queue". docs/commands.md: a database holds 12 million keys.
- **Cause.** Puts run at full speed until the tail is at `HARD_LIMIT`, and then stop until a cycle ends. A cycle takes longer as the partition grows, and as the pool is further away. Once that outlasts a batch's patience, `make_room` gives `LONG_TAIL`, although the cycle is making progress. Which of its steps takes the time was not traced.
- **Script.** `loaded_database_refuses_writes`.
- **Suggested fix.** From `LATE` on, pace puts by the cycle's progress, so that the limit is reached only as it ends. Do not refuse a put while a cycle is advancing. List the error in docs/troubleshooting.md.
