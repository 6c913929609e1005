# A refusal is final for its connection

A client resends what was refused. If a later request of that connection ran meanwhile, the two swap. 0.3.0 lifted a refusal after a pause or a repeated
command, and a steady sender showed both without having read anything. We looked for a real proof that a client has seen a reply, and found none: an
acknowledgement in TCP says nothing of the application, and RESP has no message that a client must answer.

| Option | Why not, or what it costs |
|---|---|
| A better guess | Any guess has a sender that defeats it. |
| Never redirect, always forward | Clients would never learn a map. |
| Close at every refusal | Every move would close connections, and a long outage would close them again and again, for other keys too. |
| Close as soon as a redirected slot comes back | It closes connections that would never ask for the slot. Built only for pools: see below. |
| **Hold through takeovers; keep refusals; close when a refused slot is asked for and could be served** | Built. |

The first four were weighed on paper. For the reply to a slot that has come back, three were built:

| Reply | Result |
|---|---|
| `TRYAGAIN` | The audit's clients met errors with no compute fault, since the planner moves slots away and back. |
| None, only the close | It is safe only for a lone request, and the client cannot know that nothing ran. |
| **`MOVED` to the node itself** | Every cluster client follows it, and finds the connection closed. |

They differ by a few lines in `commands/keyed.rs`, so no patch is kept. The last proved wrong for some libraries, which now [go by another node](bugs/B126-redirect-to-itself.md).

**node-redis and GLIDE**, and [later ioredis](bugs/B140-leave-closes-every-connection.md), are exempt from final redirects, though not from final `TRYAGAIN`s. Both report an error for whatever is unanswered when a connection closes, which would be errors
in every leave. And both route each redirected command anew while later ones go ahead, so there is no order to lose.

**Two regressions** were found by a test of this change. After a join, ioredis and redis-py got errors from scans and flushes, which they send node by node and do not retry. Those are apart from
the commands that they route, so a redirect no longer bars them, at first for a library that names itself, and [now for any](bugs/B125-scan-after-a-redirect.md). And after a leave, go-redis and redis-py's asyncio client spent all their tries on pooled connections
that had each redirected the slot. Those are now closed when the partition comes back. A slot that comes back from a relay still closes them one by one.
A third was a `TRYAGAIN` that lay in a pool until after its outage, and made go-redis send a whole pipeline again. Such a connection is now closed along with the refusal.

**A read and a listing** may pass each other: a listing is no snapshot.

## Closing between bursts

redis-py sends a whole pipeline again if any of it is unanswered. It writes in pieces of 6 KB, and with threads the gap between two pieces can be longer than that between two
pipelines. So "the input is empty and all is answered" is not the end of a burst. A client that waits for its replies cannot begin another, though, so the node withholds them
until the client has been quiet for 100 ms. That is a guess about timing, but no order rests on it: at worst a sender that stalls for longer loses its connection
in mid-pipeline, with all that ran answered. It cannot simply be longer, because the manual's tunings time out at 200 ms. [B22](bugs/B22-leave-applies-twice.md) says how a long burst gets more.

## Costs

- Other keys pipelined behind a dead owner's wait for the takeover, 3 s at most. In a longer outage only the first hold is paid.
- A slot that comes back costs each connection that asks for it 100 to 125 ms and a new connection. A sender that never pauses is refused that slot for 0.4 s.
- A connection remembers the slots that it has refused, which is charged to its buffers.
