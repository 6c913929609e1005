# B1043: a stream that came from Redis 6 can stop every export to Valkey

- **Status.** Fixed. A refusal that a second run repeats. It also ends `export --follow` for good.
- **Found by** outside testing of the operator's tools.
- **Shows as** exit 1, with `ERR The entries_added specified in XSETID is smaller than the target stream length`, and the advice to run it again. It takes one pending entry that has been trimmed, as when a consumer of a capped stream has crashed, and an import from Redis 6. `XSETID … ENTRIESADDED` makes the same state.
  A random load also met `ERR The ID specified in XSETID is smaller than the target stream top item`. By the code, that is a pending entry which is gone, and lies above an id that `XSETID` has set.
- **Promise.** docs/backup.md: "Streams keep their groups and pending entries."
- **Cause.** Redis 6 has no count of entries added, so `stream` in `crates/commands/src/imported.rs` takes the length. `Rebuilder::stream` adds a stand-in for each pending entry that is gone, and calls `set_history` while those are there. Valkey refuses a count below the length, and an id below the last entry.
- **Script.** `export_refuses_a_trimmed_stream`. It showed in 2 runs of 2 with Redis 6.2.6, and in the run with `XSETID`. Both controls pass.
- **Fix.** The first `XSETID` allows for the stand-ins, in its count and its id. The second sets the true ones.
- **Left.** By the code, an export still fails if `XSETID` has put the last id below a pending entry that is gone, and entries were added since.
- **Test.** The script is a guard. It has only the count.
