# B989: `migrate` failed while `--pool` listed a node that had been removed

- **Status.** Fixed.
- **Found by** outside testing of the operator's tools.
- **Showed as** "the memory node is unreachable", with every member up.
- **Cause.** `find_members` needed an answer from every listed address.
- **Fix.** It passes over a silent address if it finds every member, and has only the level or the name to change.
- **Test.** `a_pool_is_raised_after_a_crash_of_its_fleet_and_beside_an_address_that_is_no_members`.
