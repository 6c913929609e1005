Status: open. It showed in 3 runs of 3 on `ffdd02a`, and not on 0.3.0 (2 runs), so it is a regression. It still showed in 3 of 3 on `229d74a`, one of them with the script here.

# B94: after a leave, blocking redis-rs reports "unexpected end of file"

- **Found by** running redis-rs, with its defaults, through a join and a leave, as a test of the fixes for order and resent writes.
- **Steps.** Start one compute node. Four blocking cluster clients send `INCR`s over 64 hash tags. After 2.5 s a second node joins, and 2.5 s later it gets `SIGTERM`.
- **Showed as** 2 to 4 commands failing after the leave. No count was wrong. With no join or leave there was no error.
- **Cause.** Not traced. It is probably the close that follows a `MOVED` to the node itself, on a connection that once redirected a write (`client/refusals.rs`).
- **Test.** `tests/known-bugs/run BINARY B94` (`rs_sync_eof_after_leave`).
