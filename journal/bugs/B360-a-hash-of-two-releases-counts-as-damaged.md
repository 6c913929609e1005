# B360: a hash that two releases had changed counted as damaged

- **Found by** outside testing of the operator's tools.
- **Showed as** `check`, `backup` and `export` failing, after an upgrade was undone and done again.
- **Cause.** A bit in a leaf's link said that neither the leaf nor its runs name a page. The earlier release keeps that bit as it adds runs.
- **Fix.** The bit speaks only of the leaf's own page, which every release replaces along with the link. So it needs no level.
- **Tests.** `long_values_in_the_buffer_of_a_plain_leaf_are_no_damage_and_are_freed`.
- **Cost.** A trim reads the leaves that have runs.
