Status: open. Its script here has not been run.

# B93: a transaction that did not run still loads its script

- **Found by** comparing transactions with Valkey's, after the fix of [B29](B29-multi-runs-early.md), of which this is the rest.
- **Steps.** On one connection: `WATCH k`, `SET k 1`, `MULTI`, `EVAL "return 7" 1 k`, `EXEC` (which is null), and `SCRIPT EXISTS` with that script's SHA-1.
- **Showed as** 1, where Valkey says 0. The script is only cached, and does not run.
- **Cause**, by reading. `exec()` prepares an `EVAL` on the real library of scripts, unless the transaction also has a `SCRIPT` command.
- **Suggested fix.** Treat `EVAL` as `SCRIPT` is treated there.
- **Test.** `tests/known-bugs/run BINARY B93` (`eval_in_failed_exec_is_cached`).
