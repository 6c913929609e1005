# B436: After an outage, an ioredis subscriber never heard again

- **Found by** outside testing of the fix for B262.
- **Showed:** after 4 s with no node up, it was connected and got none of 20 messages.
- **Cause:** Its own renewal got `TRYAGAIN`. It renews only what was confirmed, and sends again only what was not answered.
- **Fix:** S96. The connection is closed with no error. At first the `SUBSCRIBE` stayed unanswered, which left B424.
- **Test:** `with_no_node_up_a_subscriber_is_disconnected_with_no_error`.
- **Cost:** The client is not told why.
