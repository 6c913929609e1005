# B172: one client's late hang-up has another's half-closed writes refused

- **Status.** Gone with the mailbox, since [every thread is a node](../threads.md#every-thread-is-a-node). It came with the fix of [B162](B162-write-passed-between-threads.md). 0.3.0 was not tried. The reply is a true `TRYAGAIN`, so nothing acknowledged is lost. 
- **Found by** overloading one thread of a node with `--threads 2`, beside clients that stay, that half-close at once, and that half-close after 120 ms or more.
- **Shows as** `TRYAGAIN` for all the writes of a client that half-closed within 10 ms of connecting: 28 of 716 such clients, and 6 of 933 in a debug build.
  Before the fix, 0 of 683. With no client that hangs up late, 0 of 620. It needs a mailbox that is over 100 ms behind. A client that closes without reading never learns of it.
- **Promise.** "An early half-close is exempt" (B162). The README's known issues name only long pipelines and flushes.
- **Cause**, by the code and the control. A late client's write goes back, which shuts its partition's lane out. So other clients' writes go back or are held too, until the mailbox has drained.
  `reason_to_give_up` (`routing/stalls.rs`) refuses any write of a connection that has hung up once it has been held for 100 ms, however early the hang-up was.
