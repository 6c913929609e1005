# B393: a `WATCH` that was too large to parse let its transaction commit

- **Found by** an independent attempt to break B237's fix.
- **Showed as** a commit over another client's write, after a `WATCH` of 70,000 keys.
- **Cause.** The parser drops such a request before its name is known.
- **Fix.** Any such request spoils the next `EXEC` (S71).
- **Test.** `serving::transactions::a_transaction_behind_a_watch_that_failed_does_not_run`.
- **Cost.** So does an oversized request that was no `WATCH`.
