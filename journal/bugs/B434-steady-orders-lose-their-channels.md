# B434: Nodes that forward large writes over one narrow link lose their channels

- **Found by** outside testing of the fix of [B256](B256-paused-forwarder-keeps-room.md). No release had it.
- **Showed.** Four nodes forwarded `MSET`s of 16 MB over a link of 12 MB/s. Most got `UNKNOWN`, as did small writes beside them.
- **Cause.** An order that needed over 2 s gave its room up. All then came at once, more slowly, until there was no place for what had come of them.
- **Fix.** A node's order lags only if it would need over a minute. A gateway's has 4 s, as before.
- **Test.** The drill `slow-callers`, whose sabotage S107.steady puts the 2 s back. In one run of its finder's script, 14 large and 33 small writes had no error.
- **Cost.** A node that keeps sending can hold its order's room for a minute.
