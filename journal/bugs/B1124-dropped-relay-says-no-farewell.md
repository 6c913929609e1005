# B1124: a relay that is dropped closes a sharded subscription with no `sunsubscribe`

- **Status.** Fixed. It came with the fix of B922, and 0.5.0 does not have it.
- **Found by** an attempt to break the fixes.
- **Shows as** a subscriber at a relay whose last push is a message, and then a bare close, when the slot's relays go. It needs a busy channel, and a relay that hears the pool 20 ms later than the owner. With no delay, one run had the push.
  No message is repeated. With 50 to 300 ms of delay, ioredis and node-redis found the channel again by themselves.
- **Promise.** docs/messaging.md: when the client's relay changes, "the subscriber gets `sunsubscribe` and is disconnected". journal/sharded-subscriptions.md says why the close alone is not enough for older clients.
- **Cause.** `is_left_behind` in front/src/news/following.rs goes by the owner's stamp. `dismiss` then picks the channels to name by the node's own routes, which still have the relay, and so names none.
- **Script.** `dropped_relay_says_no_farewell.py`. It needs three idle cores.
- **Fix.** The farewell names the channels of the slot whose stamp sent the client away.
- **Test.** The script.
