# B493: `UNSUBSCRIBE` was confirmed without an earlier message

- **Found by** an independent check of recorded requests.
- **Showed:** a gateway's link from a channel's node stalled, and a `PUBLISH` there returned 1. The subscriber then unsubscribed, and after 3.85 s got its confirmation with no message.
- **Causes.** There were four ways to it, and the report named the first.
  1. Catching up with the owner failed. That ended the connection, which still sends the replies of all that has run.
  2. The feed broke and was opened again while the request waited, so catching up succeeded.
  3. The connection was ending for another reason, such as a `QUIT` behind the request, and messages for such a connection were dropped.
  4. The owner had been replaced and did not know. It said that it had sent everything, while its heir answered `PUBLISH` with 0. The subscription was gone before S75 could close it.
- **Fix:** a subscription notes that it has a gap, wherever one arises, and its end then gets an error (S135). One that is being ended still gets its last messages on a connection that is ending. The owner is asked only after a read that began after the request (S155).
- **Cost:** an `UNSUBSCRIBE` takes one read of the pool for each partition of its channels. Those that wait together share it.
- **Not taken:** making the error the change's outcome, as was suggested. A refused change leaves its subscriptions on, and the connection's list no longer has them, so they would never be removed.
- **Tests:** the drill `unsubscribing`, with the sabotages `S135.gap` and `S155`, and the guard `unsubscribe_hides_a_gap`.
