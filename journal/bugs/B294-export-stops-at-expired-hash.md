# B294: export failed when a large hash's fields all expired meanwhile

- **Found by** outside testing of the tools.
- **Showed as** exit 1, with `ERR no such key`.
- **Cause.** Valkey removed the staging key with its last field, so `RENAME` failed.
- **Fix.** The staging key has one more field, with no deadline, which the transaction of the rename removes. Ignoring that error would also have hidden a staging key that something else had deleted.
- **Tests.** `a_large_hash_may_lose_all_its_fields_on_the_way_to_valkey`.
- **Cost.** Two commands for each large hash.
