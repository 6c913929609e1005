# B23: a write overtook a refused one (K2)

- **Found by** a check of clients' records, with a sender of one `SET` a millisecond.
- **Showed as** a key that ended as 39 where 200 was written last.
- **Cause.** A refusal was lifted after a pause or a repeated command, and neither shows that the client has seen it.
- **Fix.** Requests are held through a takeover, and [a refusal is final for its connection](../refusals-are-final.md).
- **Cost.** See the decision: other keys wait, and some connections are closed.
- **Elsewhere.** `MOVED` was lifted in the same way. The simulator excused a repeated command that overtook a refused one; it now fails if a connection ever serves a key that it has refused.
- **Tests.** `serving::refusals`: all three.
- **A wrong guess** was to answer a slot that has come back with `TRYAGAIN`.
- **Left.** ioredis, node-redis and GLIDE send later commands to the new owner before they resend a redirected one. The new owner gets two plain commands, in the order in which it runs them, so no node can see it.
  Only never redirecting would prevent it, and then they would keep a leaver in their maps. `redirect_reorders` shows each within two joins, and none without joins.

## The argument, checked

It holds for a client that is given more than one address. The node could run what is in flight and redirect only the last, but cannot know that one is the last. Without any redirect, a library that fetches a new map would still
send to the new owner while the old one holds its earlier commands. A map that only ever names one address prevents it, at the price of a hop.

On Valkey 9.1, with half the slots moved by `CLUSTER MIGRATESLOTS`, the first join swapped 2 to 3 of about 20,000 `INCR`s with ioredis, 3 to 5 with node-redis, and 23 to 113 with GLIDE, in 3 runs each. With no join, none did.
