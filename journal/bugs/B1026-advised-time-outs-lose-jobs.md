# B1026: with the manual's time-outs, a direct client that blocks loses jobs, with no fault

- **Status.** Fixed. It is a fault of the manual's advice.
- **Found by** outside testing of the clients.
- **Shows as** 1.5 to 3.5% of jobs that are in no list, and that no worker got. The workers call `BLPOP` through redis-py's cluster client, with the settings of docs/clients.md. The program sees no error for them. With the library's defaults none is lost. Valkey Cluster lost 1.3% with the same settings.
- **Promise.** docs/messaging.md: a blocked client "neither loses an element or gives it out twice". That page excepts a connection that breaks while the reply is on its way. But docs/clients.md tells every direct client to set a time-out of 200 ms, which breaks each blocked connection five times a second, and it has no word on blocking commands.
- **Cause.** The library closes its connection at its time-out, and sends the command again. A try that has begun by then pops the job, and is saved. That window is a synced write long.
- **Script.** `advised_time_outs_lose_jobs`. It copies the page's settings, so it must change with them.
- **Fix.** The advice was wrong, and the page now gives blocking commands a client with a longer time-out. No server can keep the job: the pop is saved before the close arrives, and Valkey loses it too.
- **Test.** The script keeps the old settings, among those that the assumptions exclude.
