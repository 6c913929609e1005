# B1040: two exports that overlap leave Valkey with part of a collection, and both exit 0

- **Status.** Fixed. Lost data at the destination, with no fault.
- **Found by** outside testing of the operator's tools.
- **Shows as** a list of 200,000 elements that has 19,500 to 195,000 in Valkey, after two runs of `export --overwrite` that both exited 0. It is enough to start them together, as a job that is retried does.
  It also shows if the first is paused, the second runs to its end, and the first then wakes: that replaces the whole list with its last part. By the code, any collection of over 128 KiB is affected, and members can also be repeated.
- **Promise.** docs/backup.md: the tools "exit 0 only if every key and library was copied", and "Each key is replaced atomically". S86: a write that arrives late lands on no later one.
- **Cause.** `Pipe::prepare` in `crates/transfer/src/foreign.rs` builds a large collection under `tenure:loading:{tag}:KEY`, which is the same name in every run. One run's `UNLINK` or `RENAME` takes away what the other has built, and that goes on adding to a new key.
  The transaction watches only the real key, and renames whatever is there. Nothing counts the members, as `TENURE.ADOPT` does. A destination that is a Tenure has random names.
- **Script.** `overlapping_exports_cut_a_list`, also with `--together`. Each form showed it in every run, and the control passes.
- **Fix.** Each run stages under a random name (S321). Each transaction of parts renews a deadline, and first shows that the key is still there, so an expiry or eviction fails the export. Counting members would not do for hashes whose fields expire.
- **Cost.** A large collection's old value is freed by `RENAME`, and not by `UNLINK`.
- **Test.** The script with `--together` is a guard.
