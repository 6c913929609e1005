# B259: Too many patterns in the cluster stopped a gateway

- **Found by** outside testing of messages and queues.
- **Showed:** The tenth gateway with 900 patterns lost all its feeds, so its subscribers and blocked clients hung.
- **Cause:** An owner ended a whole feed for one topic that it had no room for.
- **Fix:** S77: it refuses single topics, and their subscribers get an error. A key with no feed is tried each second. An older front takes the new reply for an ended feed, as before.
- **Test:** `patterns_beyond_an_owners_limit_are_refused_and_disturb_nobody`, in crates/tenure/tests/serving/applications.
- **Cost:** The counts in replies that are pipelined behind a refused subscription can include it.
