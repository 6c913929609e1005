# B264: A capped stream refuses every `XADD`, and a short trim fails where a longer one works

- **Found by** outside testing of 65813d0e.
- **Showed as** `LTRIM 0 99` of 300 elements of 500 KB being over the budget, where `LTRIM 0 100` worked.
- **Cause.** The choice to copy what stays counted entries, not bytes.
- **Fix.** T18. The links give the bytes of any range. Long values' lengths are stored nowhere, so a copy is chosen only if it fits whatever they are, or if no other way fits.
- **Test.** `a_range_is_removed_within_the_budget_if_any_way_fits` in `tenure-collections`.
- **Cost.** Keeping a few of up to 170,000 long elements now deletes the others' pages at once, which is a longer turn than the copy was.
- **Left.** A trim that neither way can do, such as from 400,000 entries of 1.5 KB to 100,000, must still go in steps.
