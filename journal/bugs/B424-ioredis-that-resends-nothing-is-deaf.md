# B424: After an outage, an ioredis that resends nothing never heard again

- **Found by** outside testing of the fix for B436.
- **Showed** with `maxRetriesPerRequest: 0` or `autoResendUnfulfilledCommands: false`.
- **Cause:** Its renewal was left unanswered, so it forgot the channel.
- **Fix:** S96. The subscription is always confirmed before the close.
- **Test:** `with_no_node_up_a_subscriber_is_disconnected_with_no_error`.
- **Cost:** A confirmation alone does not show that a channel is in reach.
