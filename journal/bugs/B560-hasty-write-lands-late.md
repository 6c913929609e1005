# B560: a write with a time-out of under 200 ms landed late

- **Found by** reading [the new rule](../giving-up.md) against the assumption that a client may give up after 40 ms.
- **Showed.** A client sent `DBSIZE`, which waited 0.11 s for a stalled node, and 10 ms later `SET k old`. It closed after 50 ms, and `SET k new` was acknowledged. k then went back. 513b6629 does the same.
- **Cause.** The write was read with all before it answered, and after under 150 ms of silence. So it began a new pipeline, and the hang-up that had already come passed for a half-close.
- **Fix.** Bytes that come while a connection takes no requests belong to the pipeline that they wait for.
- **What is left.** A front that itself stalls for under 160 ms does not notice, and finds the write and its hang-up together, as `nc -N` sends them. So the assumption now has the 200 ms that the code and the advice on time-outs always had.
  `TCP_INFO` could date such a write, though not on a Unix socket. That was not tried.
- **Test.** `given_up::late::a_write_that_came_behind_a_slow_command_is_as_old_as_that`, and `hasty_write_lands_late`. Its `--pause` shows what is left.
- **Since 0.5.0,** [the order of events](../giving-up-by-order.md) has fixed the rest, and the assumption has gone. Both forms of the script are guards.
