# B217: `import --follow` missed a `SWAPDB` behind `CONFIG RESETSTAT`

- **Found by** outside testing of the tools.
- **Showed as** exit 0, with every key holding the other database's value.
- **Cause.** Swaps, evictions, moved slots and `BITFIELD` are known only by the source's statistics, which the reset wipes.
- **Fix.** A reset ends the import or export. It shows as `cmdstat_config|resetstat`, or before Redis 7 as a total that has fallen. An export to Valkey now also ends if its destination is flushed, which was a lead of the same tester.
- **Tests.** `a_swap_behind_a_reset_of_statistics_ends_a_follow`, and `an_export_fails_if_its_destination_is_flushed`. Redis 6 was not run.
- **Cost.** A harmless reset ends a run too.
