# B219: a planned leave or a clean stop made ioredis apply writes twice

- **Found by** outside testing of gateways and client libraries.
- **Showed as** dozens of `INCR`s that counted twice in four leaves, with no fault.
- **Cause.** A quiet client with few replies was closed at once, on the guess that it reads before it writes. Node drops unread replies when a write fails, and ioredis then resends.
- **Fix.** S72: there is one way to end a connection, and its socket is read until the client closes or has been quiet for 3 s. The quiet counts from the last use, so idle pooled connections delay no stop. The socket is kept apart from the connection, which leaves every list and count at once.
- **Tests.** `serving::closing::a_client_may_still_send_when_its_last_reply_has_come`, and the drill `careless-clients`.
- **Cost.** A stop can take 3 s longer, and 7 s at most.
- **Left.** A process that stays also closes the socket after 3 s of quiet (`stalled_client_loses_reply --kill`). Keeping it was tried, and undone for [B487](B487-dormant-sockets-shut-out-clients.md).
- **Left, with no fix possible.** A client that stands still until the process has gone, and then writes before it reads, loses its unread replies (`stalled_client_loses_reply`).
  Its kernel has acknowledged them, and TCP does not tell whether a program has read. So it looks like an idle pooled connection, which may never close. A stop that ends in any bounded time meets such a client, and the reset then comes from the kernel, as after a crash.
