# B395: go-redis sends a pipeline again behind a refused `TIME`

- **Found by** outside testing of the fix for B222.
- **Symptom.** A pipeline's `INCR` applied twice behind a refused `TIME`, `PUBSUB` or `FUNCTION LIST`.
- **Cause.** Their refusals bar nothing, and so did not pass the function that words refusals.
- **Fix.** Every error of a command that waits now does.
- **Test.** `gateway::refusals::no_refusal_asks_for_a_saved_write_to_be_sent_again`.
- **Cost.** As for B222.
