# B488: on slow disks, a client's first writes to a numbered database are refused

- **Found by** an attempt to break B463's fix, which caused it.
- **Showed as** `TRYAGAIN` and a closed connection, with syncs of 30 ms and a client that sends on while its first write waits. Syncs of 15 ms pass.
- **Cause.** The database's note takes over 100 ms. A parked connection was not read, and any unread byte counted as hiding a hang-up.
- **Fix.** The front reads on once a request has been parked for 40 ms, so a hang-up shows. Only a backlog that is still in the socket 1 s after the wait counts as hiding one.
- **Cost.** A living client is still refused if it sends over 32 MiB behind a wait of 100 ms, or has a backlog while a quarter of the front's buffers is in use. That now holds for checks of rights and `FCALL` too.
- **Test.** The guard `first_writes_are_refused --sync=30`.
