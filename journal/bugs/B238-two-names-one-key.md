# B238: two names were one key in a numbered database

- **Found by** outside testing of users, and of collections.
- **Showed as** `SET \xffdb{1}\xffa` overwriting `a` in database 1.
- **Cause.** A parked call passes `Call::in_database` twice, so that skipped any name which already had the prefix.
- **Fix.** The call notes that it has been renamed (S61). Refusing such names was the other option, but keys are any bytes in Valkey, and an import would have to leave them out.
- **Tests.** `no_name_reaches_another_database_or_the_catalog`, with real processes, `a_call_is_put_in_its_database_once`, and `no_two_names_are_stored_alike_and_each_keeps_its_slot`.
- **Cost.** A client of database 0 no longer reaches database 1's `a` as `\xffdb{1}\xffa`. The manual had told it not to.
