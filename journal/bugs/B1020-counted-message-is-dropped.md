# B1020: `PUBLISH` counts a subscriber that is leaving, and that never gets the message

- **Status.** Open. It is what B480's fix left, which was known only from the code.
- **Found by** outside testing of the clients.
- **Shows as** a few in a thousand counted messages that never come, with no fault, while one client subscribes and unsubscribes beside a busy publisher. It shows on a gateway and the any-key port, and with `PUNSUBSCRIBE`. Valkey 9.1 dropped none of 46,408. A program that takes 1 to mean "somebody has it" loses those messages.
- **Promise.** docs/messaging.md: "`PUBLISH` counts the whole cluster's subscribers". docs/commands.md: Valkey's replies.
- **Cause.** `Changing::await_owners` drains the feed while the owner still has the topic. `settle_topic` then removes the subscription, and only afterwards tells the owner. What the owner posts between those two answers is counted, and finds no subscription, or is skipped for `Feed::dropping`.
- **Script.** `counted_message_is_dropped`.
- **Suggested fix.** Make the tuning that lowers the count the one that is drained. Keep the subscription for delivery until that is confirmed, and the chores before it are done. This also saves a round trip.
- **Why that is not enough,** by reading. For a front's last subscriber the count is 0, which also takes the topic out of the feed. The feed then closes before its last messages are heard, a gap no longer finds the leaver (S135), and a handover's backlog leaves its messages out.
  The cure is a topic that stays in its feed with a count of 0 until the drain ends. The message between front and owner cannot say that yet, so it needs a new version of the peer protocol.
