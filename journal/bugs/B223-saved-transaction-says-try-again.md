# B223: a saved transaction says `TRYAGAIN`

- **Found by** outside testing of messages.
- **Symptom.** redis-py raised "nothing was changed" for a transaction that was saved, and a caller that repeated it charged twice.
- **Cause.** The refusal of its `PUBLISH` went into the reply as it was.
- **Fix.** Any error of such a message says that the transaction was saved.
- **Test.** `gateway::refusals::no_refusal_asks_for_a_saved_write_to_be_sent_again`.
- **Cost.** None.
