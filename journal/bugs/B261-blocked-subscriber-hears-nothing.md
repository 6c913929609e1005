# B261: A blocked subscriber heard nothing

- **Found by** outside testing of messages and queues.
- **Showed:** In RESP3, messages came only after `BLPOP` had ended.
- **Cause:** They were queued behind the place of its reply.
- **Fix:** A push takes that place, and reserves another for the reply.
- **Test:** `a_blocked_subscriber_hears_its_messages`, in crates/tenure/tests/serving/applications.
- **Cost:** A look-up for each delivery.
