# B20 (K1): a watched transaction committed unwatched

- **Found by** running ioredis and GLIDE with their defaults through kills and joins. The test written for the fix then found it in both as plain clients of the any-key port,
  and in redis-rs's asynchronous cluster client.
- **Showed as** 12 of 12 drivers booked twice after a kill, with no error.
- **Cause.** These libraries send `MULTI … EXEC` on whichever connection is the slot's by then, a new one included, and do not tell the application. That node never saw the `WATCH`.
- **Fix.** Their `WATCH` is refused, with an error that names `SET … IFEQ` and scripts. redis-py, node-redis and go-redis report the lost connection, and keep `WATCH`.
- **A wrong first fix** forgot the refused `WATCH`, so a program that sent it in a pipeline and overlooked the error committed unwatched, with no fault at all. The next `EXEC` now fails too.
- **More set-ups** were found later, and are refused too. node-redis's cluster client routes `cluster.multi()` anew, and forgets a `WATCH` from `sendCommand`; its safe use looks the same, so it may not watch on the cluster port at all.
  ioredis with no name is known by the `info` that it sends at once. redis-py with `health_check_interval` is known by a `PING` before its greeting. redis-rs's `ConnectionManager` in RESP3 is known by name.
- **Costs.** Programs that watch through those libraries must change, also those that used node-redis's node clients safely.
- **Two more** are known by their greetings now (`commands/greeting.rs`): ioredis with neither a name nor a ready check, by its mix of lower and upper case in RESP3, and GLIDE under another name, in RESP3.
- **That GLIDE in RESP2** is known too. Its plain client sends `INFO REPLICATION`. Its cluster client sends only a `PING`, as too many others do. But it opens a second connection with a fixed name,
  so a node learns from that which library name and version are GLIDE's (`shared/glide_names.rs`). If it reconnects to a restarted node without that second one, it may watch there meanwhile. That was not tried.
- **Still open,** since they give no sign: redis-py with `health_check_interval` **and a password**, which then greets first; that ioredis in RESP2, or as a cluster client with no password; node-redis's plain client with `WATCH` through
  `sendCommand`; and a program that overlooks the refusal, if its node then restarts. `tests/known-bugs/run BINARY B20` shows the first three.
  Their requests were recorded. Up to the `WATCH`, redis-py's and node-redis's are byte for byte those of their safe set-ups. ioredis sends `auth` and `watch`, as any client that writes in lower case does. So the argument below applies.
- **Test.** `tests/clients/check_watches.py`: six libraries on both ports, through a restart, a join and a kill. On 0.3.0 it reports 16 lost updates, and four on `35b3e5e`.
  Its redis-py with a health check was made by `from_url`, which never reconnects, so it could not lose one. Now it can.
  It replaces a check of ioredis through a join, which passed only while its map stayed old.

## Keeping `WATCH` for them

The bytes that the new owner gets are those of a plain transaction, on a connection that may be a moment old. So it needs knowledge from elsewhere. These were judged on paper:

| Option | Why not |
|---|---|
| Refuse these libraries' unwatched transactions on a slot that has moved | Nearly every slot moves every evening, so plain `MULTI` would stop working. |
| Record each open watch in the pool, by slot and client address | One address has many clients, so others' plain transactions would fail. A watch has no time limit, so the record of one whose node died could never go. Each `WATCH` would be a write, and fail in a full pool. |
| Give them a map that never changes | A reconnection drops the watch too. |
| Send them to the any-key port | It was believed safe, because a freeze gave an error. A restart behind the same address loses the update. |
| Refuse `WATCH` unless a library is known to be safe | redis-py with a health check has a safe library's name, and every hand-written client would lose `WATCH`. |

One was built, as [`close-after-ping.patch`](../../experiments/close-after-ping.patch): a redis-py connection that begins with `PING` is closed at its first unwatched `EXEC`. The library then reports a conflict if it had watched,
and otherwise retries. It saved the update in 3 runs of 3. But a client made by `from_url` has no retries, and `ping()` followed by a plain transaction failed 10 times of 10, with no fault at all. That is a far more common program, so it did not land.

**No rule that ignores the library can work.** Take two clients that watch a key and lose their node. One does not notice, and commits. The other notices, gives up, and later sends the same commands as a plain transaction.
Every node gets the same bytes from both, so even a record in the pool must treat them alike. The first must fail, so the second would too, for as long as any watch may last.

## A name that declares the watch

That proof needs one client to send both watched and plain transactions. A client whose name begins with `watch:` declares that it does not, so an `EXEC` with no watch on its connection has lost one.

The name must come again with each connection. By the libraries' sources, and for GLIDE, whose core is compiled, by trial:

| Library | Sends the name of its options | A name set by a command |
|---|---|---|
| ioredis 6.2.0 | In its handshake, before `SETINFO` and before it resends anything | Not repeated |
| node-redis 6.4.0 | In `HELLO`, or in RESP2 just after it, before `SETINFO` | Not repeated |
| redis-py 8.2.1 | In `on_connect`, before `SETINFO` | Not repeated |
| go-redis 9.17.2 | With its `HELLO` | Not repeated |
| GLIDE 2.6.2 | On each connection for keys | Not tried |
| redis-rs 1.8.6 | Has no such option | Not repeated |

The last column is a trap: a refused program that sends `CLIENT SETNAME watch:x` itself would have become silently unsafe. So the name lifts a refusal only if it came before the library's version and its
other marks (`Session::set_name`). redis-rs therefore stays refused.

**Two `WATCH`es.** After a reconnection between them, the new connection shows one watch, and nothing can tell. So a program with two must never work at all: its `EXEC` is refused when both arrive.
Refusing the second `WATCH` itself was the first idea. But ioredis sends `UNWATCH` to any node, so a connection can keep a stale watch, and a program that stops at the error would never clear it. A refused `EXEC` does.
Dropping the watch at the second let a third commit.

**Left.** An abandoned watch on the same slot can stand in for a lost one, if the client comes back to that connection with no change of owner between, which takes relays.
Tasks that share one connection can spend each other's watches, as on Valkey.

`tests/clients/check_watches.py` runs 22 named set-ups through a restart, a join, a leave and a kill, and none commits. `serving::named_watches` fails on `9493c1a`.

## The argument, checked

Without a name it holds: the two clients above differ in nothing that a node receives. Valkey 9.1, restarted on its synced log, committed over the rival's booking in 3 runs of 3 with each of
`watch_commits_unwatched`'s four set-ups, and in no control.

The name leaves one case. A program that sends two `WATCH`es is refused every time, except when a reconnection falls between them. Then it commits with only the second. Such a program fails its first test, unless its second `WATCH` is rare.
