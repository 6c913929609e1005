# B220: a subscriber's writes applied twice when a node died behind a gateway

- **Found by** outside testing of gateways and client libraries.
- **Showed as** about 25 of 18,000 `INCR`s counted twice, in 12 kills.
- **Cause.** A gap in messages closed the socket with requests unread, which reset it. A changed user, `CLIENT KILL` and a cut-off node did the same.
- **Fix.** S72, as for [B219](B219-leave-applies-twice.md).
- **Test.** `serving::closing::a_client_may_still_send_when_its_last_reply_has_come`, and the drill `careless-clients`.
- **Cost.** None known.
