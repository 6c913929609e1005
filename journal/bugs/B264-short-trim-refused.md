# B264: A capped stream refuses every `XADD`, and a short trim fails where a longer one works

- **Found by** outside testing of 65813d0e.
- **Showed as** `LTRIM 0 99` of 300 elements of 500 KB being over the budget, where `LTRIM 0 100` worked.
- **Cause.** The choice to copy what stays counted entries, not bytes.
- **Fix.** T18. The links give the bytes of any range. Long values' lengths are stored nowhere, so a copy is chosen only if it fits whatever they are, or if no other way fits.
- **Test.** `a_range_is_removed_within_the_budget_if_any_way_fits` in `tenure-collections`.
- **Cost.** Keeping a few of up to 170,000 long elements now deletes the others' pages at once, which is a longer turn than the copy was.
- **Left.** A trim that neither way can do must still go in steps (`large_removal_is_refused`: half of 400,000 elements of 1.1 KB). Each long value's page needs a tombstone in the command's one batch, and the store cannot pause while it stages those.
  Leaving them to the reaper needs a grave for part of a collection, and so a new level. That was not built.
