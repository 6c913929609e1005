# B122: any nameless client that starts with `info` is refused `WATCH`

- **Status.** Open. It is a regression.
- **Found by** reading how the fix of [B20](B20-watch-commits-unwatched.md) knows ioredis.
- **Shows as** an error from `WATCH` and `EXEC` for `printf 'info\nwatch k\nmulti\nset k 1\nexec\n' | valkey-cli`. It lasts for the connection's life. It works with `INFO`, and on 0.3.0.
- **Promise.** Other clients work on the any-key port, and `docs/clients.md` lists those that may not watch.
- **Cause.** `note_habit` (`commands/watch.rs`) takes a lower-case `info` among a nameless connection's first seven requests, within a second, for ioredis's ready check.
  A program that checks the server's version as it starts would do the same through any library that sends lower case and no name. None was tried.
- **Suggested fix.** Document the sign, and let the error say that `CLIENT SETINFO LIB-NAME` or `INFO` avoids it.
- **Script.** `info_bars_watch`.
