# B244: four commands needed only half of the access that they use

- **Found by** outside testing of users and limits.
- **Showed as** a reader that deleted fields with `HGETEX` and took entries with `XREADGROUP`, and a writer that read them with `XCLAIM` and `XAUTOCLAIM`.
- **Cause.** Rights followed Valkey's flags for keys, which have the same gaps.
- **Fix.** They need both. `COMMAND` still gives Valkey's flags.
- **Test.** `rights`, in `tenure-conformance`, runs every keyed command of the table, and compares what it changes and shows with what it asked for.
- **Cost.** A consumer with `%R~` on its stream now needs `~`.
