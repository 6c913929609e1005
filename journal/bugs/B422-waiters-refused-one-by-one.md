# B422: In a long outage, one key's blocked clients were refused one at a time

- **Found by** outside testing of the fix for B288.
- **Showed:** six of eight had no answer after 45 s.
- **Cause:** Only the first of a queue tries (S95), and each timed the outage from its own first refusal.
- **Fix:** One that gives up passes its refusal to all in its queues.
- **Test:** the guard `waiters_refused_one_by_one`.
- **Cost:** none.
