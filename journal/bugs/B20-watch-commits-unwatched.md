# B20 (K1): a watched transaction committed unwatched

- **Found by** running ioredis and GLIDE with their defaults through kills and joins. The test written for the fix then found it in both as plain clients of the any-key port,
  and in redis-rs's asynchronous cluster client.
- **Showed as** 12 of 12 drivers booked twice after a kill, with no error.
- **Cause.** These libraries send `MULTI … EXEC` on whichever connection is the slot's by then, a new one included, and do not tell the application. That node never saw the `WATCH`.
- **Fix.** Their `WATCH` is refused, with an error that names `SET … IFEQ` and scripts. redis-py, node-redis and go-redis report the lost connection, and keep `WATCH`.
- **A wrong first fix** forgot the refused `WATCH`, so a program that sent it in a pipeline and overlooked the error committed unwatched, with no fault at all. The next `EXEC` now fails too.
- **Costs.** Programs that watch through those libraries must change. A library that does not name itself, such as ioredis with `disableClientInfo`, is not recognised.
- **Still open.** Three more set-ups drop a watch with no sign that a node can see: redis-py with `health_check_interval`, and node-redis with `cluster.multi()` after a node's `watch`, or with `WATCH` through
  `sendCommand`. Their safe uses give the same name. So does a program that overlooks the refusal, if its node then restarts. redis-rs's `ConnectionManager` in RESP3 did too, and is now refused.
- **Test.** `tests/clients/check_watches.py`: six libraries on both ports, through a restart, a join and a kill. On 0.3.0 it reports eight lost updates.
  It replaces a check of ioredis through a join, which passed only while its map stayed old.

## Keeping `WATCH` for them

The bytes that the new owner gets are those of a plain transaction, on a connection that may be a moment old. So it needs knowledge from elsewhere. These were judged on paper:

| Option | Why not |
|---|---|
| Refuse these libraries' unwatched transactions on a slot that has moved | Nearly every slot moves every evening, so plain `MULTI` would stop working. |
| Record each open watch in the pool, by slot and client address | One address has many clients, so others' plain transactions would fail. A watch has no time limit, so the record of one whose node died could never go. Each `WATCH` would be a write, and fail in a full pool. |
| Give them a map that never changes | A reconnection drops the watch too. |
| Send them to the any-key port | It was believed safe, because a freeze gave an error. A restart behind the same address loses the update. |
