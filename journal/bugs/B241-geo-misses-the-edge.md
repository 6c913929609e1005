# B241: geo searches missed members at longitude 180

- **Found by** outside testing of what the code assumes of Valkey.
- **Showed as** members that were not within 0 m of themselves.
- **Cause.** Their scores are over 2^53, where doubles are even. Both ends of a smallest cell could round to one double.
- **Fix.** Both ends round up. Widening an empty range, as was suggested, would have put a score in two cells.
- **Test.** `places_at_the_edges_of_the_map_are_each_found_once`, in `tenure-conformance`.
- **Cost.** None.
