# B438: A saved message passed one that was refused while both waited

- **Found by** outside testing of the fix for B397.
- **Showed:** `PUBLISH` got `TRYAGAIN`, and the message of a transaction behind it was delivered when the outage ended.
- **Cause:** A saved message looked for refusals only before it was sent on its way.
- **Fix:** While it waits it inherits its slot's refusals, as a lone `PUBLISH` does.
- **Test:** `a_transactions_message_does_not_pass_one_that_is_refused_while_both_wait`.
- **Cost:** none beyond B397's.
