# B231: A blocked client got null for a key that it could not reach

- **Found by** outside testing of messages and queues.
- **Showed:** A cut-off gateway answered `BLPOP` with null, 9.5 s after a push.
- **Cause:** The time-out gave the answer of the last try, however old.
- **Fix:** S76: one more try at the time-out. A waiter whose key has been out of reach for 10 s gets `TRYAGAIN`, even with no time-out.
- **Test:** `a_time_out_with_the_key_out_of_reach_is_no_null`, in crates/tenure/tests/serving/applications.
- **Cost:** One more request for each time-out.
