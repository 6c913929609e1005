# B262: With no node up, SUBSCRIBE was never answered

- **Found by** outside testing of messages and queues.
- **Showed:** It had no reply in 30 s.
- **Cause:** It waited for its feeds with no limit.
- **Fix:** Its connection is closed once one of its feeds is refused. At first it also got that refusal, which caused B436.
- **Test:** `with_no_node_up_a_subscriber_is_disconnected_with_no_error`, in crates/tenure/tests/serving/applications.
- **Cost:** That connection's other subscriptions end too.
