# B1042: an import from Redis 6 gives keys later deadlines

- **Status.** Fixed. A wrong answer in plain use: a lease or a token can be read after it has expired at the source.
- **Found by** outside testing of the operator's tools.
- **Shows as** about half of 600 leases lasting 0.25 to 2 s too long, after an import that exited 0, with no writers and one clock. They were read in batches with sorted sets of 200,000 members. Beside one of a million it was 2.5 s. By the code the error is the time that the rest of the batch takes to read, with no bound.
- **Promise.** docs/backup.md: "Keys keep their databases and expiry times", from "Redis 6 or later".
- **Cause.** Without `PEXPIRETIME`, `Source::transact` in `crates/transfer/src/source.rs` reads `PTTL`. `Source::time_of` then takes those to be as of its own call, which follows the reading and encoding of all the batch's collections and hashes. Strings are read first, so they gain most.
- **Script.** `import_from_redis_6_extends_deadlines`. It showed in 2 runs of 2 with Redis 6.2.6, and in 2 of 2 with a Valkey that lacks the command. Both controls pass, and Redis 7.0 gave exact deadlines.
- **Fix.** Each `PTTL` counts from the arrival of its own reply. Counting from its sending, as was suggested, would end leases early behind a long read. The script's error went from seconds to 9 ms, in one run.
- **Test.** The script.
