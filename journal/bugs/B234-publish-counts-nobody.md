# B234: `PUBLISH` and `PUBSUB NUMSUB` counted no subscriber during a move

- **Found by** outside testing of 65813d0e.
- **Showed:** 0, for a subscriber that got the message.
- **Cause:** A receiver knew no subscribers until their fronts opened their feeds again, and then gave them the messages that it had kept.
- **Fix:** S93. The giver sends the receiver each feed's subscriptions, and counts wait for that. Messages do not.
- **Tests:** `joins_and_a_leave_lose_no_message_and_keep_each_channels_order`, and the drill `Subscribers` with the sabotage `S93`.
- **Cost:** One order for each handover, and one for each feed that has subscribers. If the giver dies, is cut off or runs 65813d0e, counts wait for up to 2 s, and a feed that is later than that is told of a gap.
  A front that dies during a move is counted for up to 5 s. 65813d0e reads a bequest as the close of a feed that it does not have.

| Rejected | Why |
|---|---|
| Delay counts for a fixed time | It is wrong for any front that is slower. |
| Send only the feeds' names, and wait for them | One frozen gateway would hold every publisher for 5 s. |
| Save the subscriptions in the pool | It is a stored format, and a full pool could not hand over. |
