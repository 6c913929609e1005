# B265: A hash of a few hundred large fields cannot be listed

- **Found by** outside testing of 65813d0e.
- **Showed as** `HSCAN` and `HKEYS` of 400 fields of 200 KB being over the budget.
- **Cause.** A collection of few members came in one page, whatever its bytes. `HKEYS` loaded every value, as did `HDEL` and `HRANDFIELD`.
- **Fix.** T19: a page ends after 8 MiB, and reading ahead counts bytes. Those three load values only for what is stored with them: the order of a small hash, and deadlines.
- **Test.** `a_few_large_members_can_be_listed_and_removed`.
- **Cost.** A scan of long values that are not cached takes a round trip for every 16. A hash of over 16 MiB is no longer listed oldest first.
