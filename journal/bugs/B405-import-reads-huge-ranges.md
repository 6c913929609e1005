# B405: an import held 4,096 members at once, however long

- **Found by** independent testing of the tools. B293's fix caused it.
- **Showed as** 484 MiB of memory for a list of 5,000 elements of 40 KB, against 16 MiB in 65813d0e.
- **Cause.** A range was bounded by its count alone.
- **Fix.** Ranges start at one member and double, up to a mebibyte by the last one's lengths. Members that are far longer than those before them still made one range large, so a long reply now goes to a file as it arrives.
- **Test.** `a_range_of_long_members_has_few` and `long_members_behind_short_ones_are_imported_in_little_memory`.
- **Cost.** Twelve more round trips for each large collection.
