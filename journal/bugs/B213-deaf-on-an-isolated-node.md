# B213: Subscribers of an isolated node missed messages

- **Found by** outside testing of messages and queues.
- **Showed:** A node and a gateway were cut off from all else. Their subscribers stayed connected for 35 s, and missed 30 acknowledged messages.
- **Cause:** An owner answered a feed's check from its own memory, and a front never checked its own node's feeds.
- **Fix:** S75: a read that the pool must confirm goes before each check, and before the opening of a feed that no handover ended. It is the front's doing, so it also works with older owners, and changes no message.
- **Test:** `a_node_that_the_pool_does_not_confirm_keeps_no_subscriber`, in crates/tenure/tests/serving/applications.
- **Cost:** One read a second for each pair of a front and an owner. An outage of the pool that refuses reads for 2 s now disconnects subscribers.
