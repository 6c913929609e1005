# B461: a script's `TIME` ran ahead of the time that its lifetimes count from

- **Found by** an outside check of clients' records.
- **Showed as** a key set with `PX 200` that expired before the `TIME` which its script had just read.
- **Cause.** B224's fix made each reading later than the worker's last, which another script could have made while this one ran.
- **Fix.** S73: a job of several turns takes its reading when it begins. An heir that is behind had the same gap, so it now waits for its time to pass the saved reading (S123).
- **Test.** `lifetimes_count_from_the_time_that_a_script_is_told`.
- **Cost.** That wait, of at most a second, once for each move.
