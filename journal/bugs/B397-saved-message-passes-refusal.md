# B397: a transaction's message passes a refusal

- **Found by** outside testing of the fix for B229.
- **Symptom.** A transaction's message arrived ahead of an earlier `PUBLISH` that was refused and sent again.
- **Cause.** Only a lone `PUBLISH` looked for refused writes ahead of it.
- **Fix.** The messages of transactions and scripts do too. They are not sent, and the error says that the writes were saved.
- **Test.** `gateway::refusals::no_refusal_asks_for_a_saved_write_to_be_sent_again`.
- **Cost.** The program must publish such a message again itself. Refusing the transaction instead would make each one wait for all earlier answers.

The finder's script now times out in its set-up, since it waits for the message that the transaction's reply says was not sent.
