# B155: a nameless ioredis that is slow to greet may watch, and commits unwatched

- **Status.** Fixed. It showed in 3 runs of 3 on `0afdc07`, and in one on `35b3e5e`. It was not tried on 0.3.0, which refused no `WATCH`. Without the delay, `WATCH` is refused.
- **Found by** reading `commands/greeting.rs`. It is a case that [B20](B20-watch-commits-unwatched.md) does not list.
- **Steps.** Make a default iovalkey client of the any-key port. Let it start to connect, by awaiting three `process.nextTick`s, and keep the event loop busy for 1.2 s. Then go on as `watch_commits_unwatched` does:
  `WATCH`, a rival's write, a restart of the node, and `EXEC`.
- **Shows as** `EXEC` committing over the rival's write.
- **Promise.** "`WATCH` misses no change" (`docs/promises.md`). `docs/clients.md` says that iovalkey's `WATCH` gets an error.
- **Cause.** `greeting::note` ignores a greeting that comes over a second after the connection was opened. A program that is always slow to start is therefore never refused.
- **Fix.** ioredis's signs have no time limit. Counting from the first request, as first suggested, is not enough: with a password, each step of the greeting waits for the event loop.
  GLIDE greets on threads of its own, and its sign is a `PING`, which pools send later too. So that keeps its second, now counted from the first request, and [B151](B151-ping-bars-watch.md) is no wider.
- **Elsewhere.** `RESET` made a node forget the library, so that any of them could then watch. It now keeps that.
- **Cost.** [B122](B122-info-bars-watch.md) now also meets a nameless client whose first command is a late `info`. It no longer meets one that has sent `ping` before.
- **Test.** `serving::libraries::a_slow_greeting_or_a_reset_lets_no_client_watch_that_may_not`, which fails without the fix.

## The last timer went too

That second was measured at the node, so a pause of the node or of the network between two steps let a renamed GLIDE watch, and lose updates. Now only a request ends a greeting.
The price is that B151 meets an unknown library in RESP3 whose first command is a `PING`, however late. coredis and rueidis are therefore known by name, which ends B151 for them.
The test's case of a late `PING` now expects the refusal.
