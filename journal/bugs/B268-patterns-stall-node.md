# B268: Pub/sub stalled a node for up to 10 s, or got it deposed

- **Found by** outside testing of 65813d0e.
- **Showed** with 1,000 patterns and long channels, with a burst to 800 or 10,000 subscribers, and when a subscriber of 540,000 channels closed.
- **Cause:** Matching, delivering and unsubscribing never yielded. Nor did opening or ending a feed, catching up after a move, or `PUBSUB`.
- **Fix:** S94. Each board, and each feed at its front, has a queue of chores that share a time slice. Answers wait for their messages, which holds publishers back. A request with many topics runs in pieces. A match ends once its answer is certain.
- **Tests:** `matching_many_patterns_stalls_no_other_client`, `a_burst_for_many_subscriptions_is_delivered_in_short_turns`, and `requests_with_thousands_of_channels_are_answered_in_order`.
- **Cost:** Two allocations for each message. A write with events waits behind its partition's messages. Messages can come between the replies to one `SUBSCRIBE` of thousands of channels.
  A front that is 128 MiB behind disconnects subscribers. Only publishers at that front, or at its node's partitions, are held back before that.
