# B1000: after an outage, a gateway refuses a busy connection's writes for as long as it stays busy

- **Status.** Open. 0.4.0 has it too. No answer is wrong, and no data is lost.
- **Found by** outside testing of the core.
- **Shows as** `TRYAGAIN an earlier request on this connection was refused` for every write of one connection, while the cluster is healthy and a new connection is served.
  200 tasks share the connection, and send `MGET`s of two slots and a few `SET`s. One `MGET` gets `TRYAGAIN` in an outage of just over 3 s. From 5 to 10 s after the outage, all 142 to 241 writes of a run were refused.
  It spreads: each refused write also bars the reads of its slot. It ends only when the connection's queue happens to empty.
  The outage can be the restart of all compute nodes, or of one memory node in a pool of one copy.
- **Promise.** docs/gateway.md: `TRYAGAIN` comes when no node serves a key for 3 s, and covers what the connection "has sent for that slot. Later ones are served". The README: keys are refused for at most 5 s, and other keys are unaffected.
  docs/clients.md tells a client to send the command again, since a gateway's connection "goes on".
- **Cause.** `Connection::lift_refusals` (crates/front/src/client/connection.rs) lifts refusals only at a moment when the connection has no untaken input and nothing to read.
  A command over several slots runs alone, so a connection that many tasks share always has a queue. By the code, `WATCH`, `SCAN` and blocking commands keep a queue in the same way.
  `keyed::in_order` files the refused `MGET` under `EVERY_SLOT`, so `bars_every_slot` refuses the writes of all slots. Those refusals are added to `past`, and are not lifted either.
- **Script.** `busy_connection_stays_refused.py`. It showed in 3 runs of 3, in 1 of 1 on 0.4.0, and in 4 of 5 with `--ioredis`. The control, with an outage of 1 s, passed 2 of 2.
- **Suggested fix.** When a refusal is sent, note how many bytes the client has sent by then, those in the socket included. Lift it once the requests in those bytes have been taken.
  A refusal that was only inherited must not move that mark, or a busy connection renews it for ever. Also bar only the slots that the refused command names.
