# B260: One waiter's WRONGTYPE stopped the others

- **Found by** outside testing of messages and queues.
- **Showed:** A `BLMOVE` into a string got no reply, and used up each wake-up of its list.
- **Cause:** Any `WRONGTYPE` after the first try counted as an empty key.
- **Fix:** It counts so only if no awaited key, taken alone, has something. Otherwise the next try's answer stands.
- **Test:** `a_waiter_that_meets_a_wrong_type_gets_the_error_and_leaves_the_element_to_the_next`, in crates/tenure/tests/serving/applications.
- **Cost:** One more read in that case.
