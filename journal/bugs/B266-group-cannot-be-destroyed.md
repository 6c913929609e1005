# B266: A group with 600,000 pending entries cannot be destroyed

- **Found by** outside testing of 65813d0e.
- **Showed as** `XGROUP DESTROY` and `DELCONSUMER` always being over the budget.
- **Cause.** Each pending entry was looked up and removed by itself, in two maps.
- **Fix.** Both are now trims (T14), which can have ranges in several maps. A consumer's entries among the group's are a mirror of its own range.
- **Test.** `a_consumer_and_a_group_with_a_backlog_can_be_removed`, and `ranges_of_several_maps_and_part_of_a_mirror_are_trimmed_together`.
- **Cost.** None known.
- **Left.** `DELCONSUMER` writes again the entries of others that lie between its own, so it still has a limit if it shares a backlog (`large_removal_is_refused --consumer`: a quarter of 2.4 million).
  Marking the consumer as deleted, and dropping its entries later, would change the stored form and every count by rank. That was not built.
