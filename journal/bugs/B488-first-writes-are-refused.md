# B488: on slow disks, a client's first writes to a numbered database are refused

- **Found by** an attempt to break B463's fix, which caused it.
- **Showed as** `TRYAGAIN` and a closed connection, with syncs of 30 ms and a client that sends on while its first write waits. Syncs of 15 ms pass.
- **Cause.** The database's note takes over 100 ms. A parked connection is not read, and any unread byte counts as hiding a hang-up.
- **Open.** No fix was tried. B463's stays, since that was a loss. The front should read on while it waits, as it does after a pause.
- **Test.** `first_writes_are_refused`, which is expected to fail.
