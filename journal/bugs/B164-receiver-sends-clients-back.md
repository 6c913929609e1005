# B164: a receiver sent clients back to the giver, and then closed their connections

- **Found by** tracing what was left of [B49](B49-leaver-drops-its-keys.md), with a client that logged each close and the replies before it.
- **Showed as** 64 and 83 failed requests in two runs of `leavers_on_narrow_links`. All met a closed connection. In the traced run both closes were by nodes that *stayed*, each after it had redirected one slot twice.
- **Cause.** The planner publishes a move when the seats name the receiver. On a slow pool the receiver then still has a log to read, and its own copy of the plan can be seconds old.
  Other nodes sent clients to it, and it answered `MOVED` to the giver. A connection never serves a slot that it has redirected, so the client's next try had it closed.
  The requests that shared the connection, and crossed that close, were lost. The 100 ms in which a giver forwards instead assume that all nodes learn of a plan together.
- **Fix.** A node does not redirect a partition that one of its threads holds or is receiving. The request is forwarded or held, as on the any-key port. The store knows this before it posts an offer, so it needs no clock.
- **Evidence.** A traced build admitted 17 requests in one run that would have been sent back. Seven runs of seven then had no failure, and waits of up to 2.3 s.
- **Cost.** A client with a wrong map is not corrected by a node while that node receives or takes over the slot.
- **Wrong guess.** Appends that are cut again and again on full links.
- **Options.** The plan's target would need no new table, but it is withdrawn while an offer can still be accepted, which is common on narrow links.
- **What remains.** A slot that really leaves a node and returns still costs the connections that were redirected, as [the manual](../../docs/clients.md#order) says.
- **Test.** `a_receiver_does_not_send_back_the_clients_that_the_giver_sends_it` failed 3 times of 3 without the fix, and passed 15 of 15 with it.
