# B354: BullMQ cannot add a flow of 1,000 jobs

- **Found by** independent testing of clients.
- **Showed as** an `EXEC` of 1,000 short `EVALSHA`s that was over 16 MiB.
- **Cause.** A transaction was charged, and carried to its owner, a script's text for each call.
- **Fix.** S101: each text counts and travels once.
- **Test.** `a_transaction_has_each_script_once_and_is_never_too_long_for_an_earlier_owner`, and `a_transaction_is_charged_once_for_each_script` on real nodes.
- **Cost.** A new kind of step in version 5 of the channel. An owner of version 4 still gets every text, and refuses a transaction that is then over 23 MiB.
