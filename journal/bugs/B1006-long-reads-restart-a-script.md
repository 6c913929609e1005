# B1006: other clients' pipelines of a long read and a write make a gateway's script begin again, until it is refused

- **Status.** Open. In one run on 0.4.0 the script was answered after 1.8 s. No answer is wrong, and no data is lost.
- **Found by** outside testing of the core.
- **Shows as** `TRYAGAIN the slot is changing owner` after 3 s, for a script of 0.3 s, with no fault and no move. Twenty times a second, a new client of the same gateway sends `GET` and `SET` of a value of 50 KB, in one pipeline.
  That key is in another slot of the script's partition. With values of 20 KB the script takes its usual time.
  By the code it strikes any request that needs several slices or loads. A lasting connection has the same effect once in 256 such writes.
- **Promise.** docs/gateway.md: `TRYAGAIN` comes when no node serves a key for 3 s. docs/promises.md: a client "starves no other". S25 says that while such a write waits, "other connections' requests pass it".
- **Cause.** The write carries its read, whose reply is over 32 KiB, so it gets `Escorted::TOO_LONG`. `Owner::made` (crates/owner/src/job.rs) then shuts out the lane's whole generation, for every session and slot.
  `OrderJob::execute` asks `may_run` at each slice, so a job that began long before is undone and returned. It starts afresh in the next generation, which the next such pipeline ends.
  `excuse_slowness` counts up to 100 ms for each try, so after 3 s the gateway takes that for an outage.
- **Script.** `long_reads_restart_a_script.py`. It showed in 3 runs of 3. The control passed 2 of 2.
- **Suggested fix.** Shut out only the orders that came after the returned one, since an earlier one cannot overtake it. Better, shut out only that session and slot, and resend those without closing the lane.
