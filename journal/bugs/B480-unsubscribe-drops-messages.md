# B480: `UNSUBSCRIBE` dropped messages that were published before it

- **Found by** independent testing of clients. It came with the fix for B268.
- **Showed:** with two gateways and no fault, dozens of counted messages never came, in 2 to 19 of 500 rounds.
- **Cause:** A subscription ended as the request was read, ahead of messages on the link or among the feed's chores. So it did for `RESET`.
- **Fix:** S135. It stays until each owner has answered a question and the chores are done. Its last messages go ahead of the reply.
- **Test:** `a_subscription_ends_behind_every_message_that_was_published_before`, `a_subscriber_that_leaves_a_frozen_owner_is_answered_and_disconnected`, and the sabotage `S135`.
- **Cost:** One more round trip to the owners. If one is silent, the reply takes up to 4 s in place of 0.2 s, and the connection is closed behind it.
- **Left:** By the code, a `PUBLISH` that overlaps the `UNSUBSCRIBE` may count a subscriber that does not get it.
