# B292: import could never copy a hash whose fields expire steadily

- **Found by** outside testing of the tools.
- **Showed as** exit 1, with `it kept losing fields while it was read`.
- **Cause.** A hash was read again if any field had gone between `HGETALL` and `HPEXPIRETIME`, four times at most.
- **Fix.** Only that field is left out: it has expired, or a writer has removed it, which `--follow` hears of. The hash is read again only if every field has gone.
- **Tests.** `a_hash_that_loses_a_field_in_every_reading_is_imported`.
- **Cost.** None.
