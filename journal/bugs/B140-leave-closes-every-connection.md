# B140: a leave fails ioredis's transactions, because every node closes its connection at once

- **Status.** Fixed. It showed in 3 runs of 3 on `35b3e5e`, and not on 0.3.0 (2 runs), so it is a regression. The control passed.
- **Found by** sending transactions at a fixed rate, whatever the replies, through joins and leaves. Earlier loads awaited each reply.
- **Shows as** `Connection is closed.` for about 75 transactions of ioredis 6.2.0, with its defaults, when two nodes become one. With two or three nodes left and bursts of 150 transactions,
  1 to 5 failed in 3 runs of 4. No count was wrong.
- **Promise.** "Joins and leaves give these libraries no errors" (`docs/clients.md`).
- **Cause.** The leaver's slots come back to nodes that redirected them at the join. Each answers `MOVED` to itself and closes the connection (`refusal` in `commands/keyed.rs`), all at about the same time.
  ioredis takes the loss of its last connection for the loss of the cluster, and while its status is `reconnecting` it retries nothing. For a single command it opens a new connection first, but not for a transaction.
- **Fix.** A redirect that has been sent does not bar ioredis's connection, as for node-redis. So no move closes it, which also keeps the lister among its nodes ([B134](B134-ioredis-forgets-the-lister.md)).
- **Cost.** None in order, because ioredis had none to lose: it sends new commands to the new node while earlier ones are still on their way back. On `35b3e5e`, three joins gave 16 and 23 of 38,000 unawaited `INCR`s
  a count out of turn, and none without joins. The manual now says so.
- **Test.** `serving::refusals::a_slot_that_has_come_back_is_not_served_behind_its_redirect`, which fails without the fix. The script `leave_closes_every_connection` passed 3 runs of 3.
