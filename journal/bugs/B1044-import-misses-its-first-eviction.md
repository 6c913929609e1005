# B1044: an import makes its source evict a key, and exits 0 without it

- **Status.** Fixed. Lost data, in a narrow case. It was a suspicion in the leads.
- **Found by** outside testing of the operator's tools.
- **Shows as** exit 0 with 38 or 39 of 40 keys. The others are in neither store. The source is quiet, evicts, is 50 KB under its `maxmemory`, and has some values of 2 MB. It had evicted nothing before the import.
- **Promise.** docs/backup.md: the import fails if the source "evicts a key", and exits 0 only if every key was copied.
- **Cause.** `run` in `crates/transfer/src/import.rs` and `Node::discover` open three connections and send several commands before `DataSet::of` first reads `evicted_keys`. Those take enough of the source's memory to evict. `confirm_room` is meant to refuse such a source, but it looks afterwards, and one evicted value of over 1 MiB has made the room that it asks for.
- **Script.** `import_misses_its_first_eviction`. It showed in 3 runs of 3, and the control passes.
- **Fix.** No command can show what its own connection has evicted. So a source that can evict, and ever has, must have 32 MiB of room, where others need 1 MiB.
- **Left.** A first eviction of a collection that is larger than that goes unseen.
- **Test.** The script is a guard.
