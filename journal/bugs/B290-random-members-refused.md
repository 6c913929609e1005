# B290: `SPOP 50000` of a set of 1.4 MB is over the budget

- **Found by** outside testing of 65813d0e.
- **Showed as** `SPOP` and `SRANDMEMBER` of 50,000 members being over 144 MiB.
- **Cause.** Each rank was walked to alone, and what was passed counted as held.
- **Fix.** Passing an entry counts only as work. Ranks are sorted, and near ones share a walk, for sets, sorted sets and hashes.
- **Test.** `half_of_a_collection_can_be_drawn_at_random`.
- **Cost.** None known.
