# B1023: a `DEL` over several slots deletes keys, though one name is over the limit

- **Status.** Fixed. It is minor, since its error says that it stopped part-way. 0.4.0 has it too.
- **Found by** outside testing of the clients.
- **Shows as** ten keys of ten deleted, and `ERR the deletion stopped part-way; for one partition, the key is larger than the limit of 4096 bytes`, on a gateway or the any-key port. Within one slot, the same command deletes nothing.
- **Promise.** docs/commands.md: "A request over a limit gets an error that names it, and changes nothing."
- **Cause.** Only a store checks a key's length. `spanning::run` has sent the other slots' parts by then.
- **Script.** `oversized_deletion_deletes`.
- **Fix.** The front checks every name before it sends any part.
- **Test.** `a_deletion_over_several_slots_changes_nothing_if_a_name_is_too_long`.
