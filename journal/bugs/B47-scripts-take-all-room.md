# B47: middling scripts made other keys wait and fail

- **Found by** reading how costly jobs share memory, and then with six scripts of 11 MB beside a read of 300 KB.
- **Showed as** a wait of 2 s and then `TRYAGAIN`. Since [B23](B23-write-overtakes-refusal.md) a connection is closed rather than serve a slot that it has refused, so the next read found it closed.
- **Cause.** Three scripts held all of the shared room for their whole second each. Waiting for room counted as waiting for the pool, and one overdue job has all of its partition's unsent jobs refused.
- **Fix.** A job that has executed for 10 ms is *lengthy*. It needs a permit for its room, and there are permits for 32 of the 48 MiB, and for one job in the large room's queue.
  Lengthy jobs have their own time slice, since hundreds of them made one round of the shared slice last as long. A job that waits for room or for its slice keeps its patience while any
  costly job makes progress. After a second with none it stops doing so, so an outage still ends in a refusal.
- **Options.** A second set of rooms would have added 160 MiB to a worker's bound. Treating scripts as lengthy by kind would miss long transactions, and punish short scripts.
- **Costs.** A job that finds no permit begins again when it gets one. Lengthy jobs wait for each other without limit of time, as long as they advance.
- **What is left.** A request of over 16 MiB can wait for one lengthy job of that size. A burst of new scripts delays costly requests by the first 10 ms of each.
- **Test.** `serving::scripts::long_scripts_leave_room_and_time_for_short_requests`.
