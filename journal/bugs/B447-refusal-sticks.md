# B447: After one refused pattern, valid subscriptions got its error

- **Found by** outside testing of the fix for B259.
- **Showed:** a pipelined `SUBSCRIBE a`, `UNSUBSCRIBE a` was told of the limit of patterns.
- **Cause:** A subscription that had ended before its reply counted as refused if its connection ever had a refusal.
- **Fix:** Each request keeps its own subscription's outcome.
- **Test:** `patterns_beyond_an_owners_limit_are_refused_and_disturb_nobody`.
- **Cost:** none.
