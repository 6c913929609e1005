# B448: A `PUBLISH` passed the message of a refused transaction that wrote no key

- **Found by** outside testing of the fix for B397.
- **Showed:** the transaction was sent again, and its message came second.
- **Cause:** Only the refusal of a write with a key barred later messages.
- **Fix:** So does that of any transaction with a message, and of any script.
- **Test:** `no_refusal_asks_for_a_saved_write_to_be_sent_again`.
- **Cost:** Such a refusal bars the slot that the request ran in, though it has no key there.
