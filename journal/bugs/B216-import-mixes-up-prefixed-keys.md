# B216: import mixed up keys that look like a numbered database's

- **Found by** outside testing of the tools.
- **Showed as** `\xffdb{1}\xffk` of database 0 landing on database 1's `k`, with exit 0.
- **Cause.** Names of database 0 were stored unchanged.
- **Fix.** S61. The tools use the same encoding as the fronts, so both keys arrive.
- **Tests.** `a_name_that_looks_like_another_databases_key_stays_in_its_own`, through import and export.
- **Cost.** Such a name takes five bytes more.
