# B1041: an interrupted export leaves part of a collection in Valkey for good

- **Status.** Fixed. A leak, and keys that the source never had.
- **Found by** outside testing of the operator's tools.
- **Shows as** a list `tenure:loading:{19149}:jobs` with 4,666 elements and no deadline, after the export was run again with `--overwrite` and exited 0. It takes SIGTERM while a collection of over 128 KiB is written, and that collection has shrunk or gone by the next run. Scans show the key, and it keeps values that the application has deleted.
- **Promise.** docs/backup.md: the export "keeps a few keys named `tenure:loading:*` while it writes". For the other tools: "If the tool is stopped, that key expires in five minutes."
- **Cause.** `Pipe::prepare` in `crates/transfer/src/foreign.rs` gives the staging key no deadline. A later run removes it only if it stages the same key again.
- **Script.** `stopped_export_leaves_a_copy`. It showed in 3 runs of 3, and the control passes.
- **Fix.** As for [B1040](B1040-overlapping-exports-cut-a-list.md): the key gets its deadline in the transaction that makes it.
- **Test.** The script.
