# B1024: a field cannot have a value of 4 MiB, and one that is just shorter cannot get a deadline

- **Status.** Open. It is minor. 0.4.0 has it too.
- **Found by** outside testing of the clients.
- **Shows as** `ERR a value is larger than the limit of 4194304 bytes`, for an `HSET` of exactly that many. A value of 8 bytes less is taken, and its `HEXPIRE` then gets that error, so the field never expires. `XADD` refuses a value of 4 MiB too, and two of 3 MiB in one entry. A string and a list's element may have 4 MiB.
- **Promise.** docs/commands.md: a value may have 4 MiB.
- **Cause.** The limit is applied to the stored record. `Mapped::change` adds 4 bytes for the arrival, and 8 for a deadline. A stream stores a whole entry as one record.
- **Script.** `largest_field_is_refused`.
- **Suggested fix.** Let a field's record pass the limit by 12 bytes. Otherwise keep room for the deadline when a field is set, and state the limits of a field and of an entry, as the page does for names.
