# B122: any nameless client that starts with `info` is refused `WATCH`

- **Status.** Narrowed, and otherwise kept on purpose. It is a regression.
- **Found by** reading how the fix of [B20](B20-watch-commits-unwatched.md) knows ioredis.
- **Shows as** an error from `WATCH` and `EXEC` for `printf 'info\nwatch k\nmulti\nset k 1\nexec\n' | valkey-cli`. It lasts for the connection's life. It works with `INFO`, and on 0.3.0.
- **Promise.** Other clients work on the any-key port, and `docs/clients.md` lists those that may not watch.
- **Cause.** `note_habit` (`commands/watch.rs`) takes a lower-case `info` among a nameless connection's first seven requests, within a second, for ioredis's ready check.
  A program that checks the server's version as it starts would do the same through any library that sends lower case and no name. None was tried.
- **Fix.** `info` counts only if nothing but a greeting, with no `ping`, came before it. It counts [at any time](B155-slow-greeting-may-watch.md). The error says that the client was taken for ioredis, and that giving a name ends that. The manual states the sign.
- **Why the rest stays.** iovalkey and ioredis up to 5.4 send exactly `info` and then `watch`, with their defaults. To accept those bytes is to lose their updates, and an error is the lesser harm.
  Only ioredis asks again if `INFO` says `loading:00`, but every script that runs `valkey-cli info` would see that too. It was not built.
- **Test.** `serving::libraries::a_greeting_shows_which_clients_may_not_watch_whatever_their_names`. The script `info_bars_watch` shows what is left.
