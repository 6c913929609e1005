# B482: A subscriber read its confirmation, then messages 1 and 3

- **Found by** independent testing of clients. Reading for the fix found the second cause.
- **Showed:** one owner confirmed late, and the link to another broke meanwhile.
- **Cause:** A gap spared an unconfirmed subscription, though messages were waiting for it. Also, a new subscription got the last messages of a topic that its front was dropping.
- **Fix:** A gap disconnects whoever has a message of that feed. Messages that are heard while their topic is being dropped go to nobody.
- **Test:** The guards `hole_behind_subscribe_reply` and `subscriber_hears_stale_message`.
- **Cost:** That disconnection.
