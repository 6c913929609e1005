# B456: two checks of scripts differed from Valkey's

- **Found by** a check of the manual.
- **Showed as** `MULTI` queuing an unknown subcommand of `SCRIPT`, so that `EXEC` ran where Valkey aborts. It did the same for a wrong number of arguments. And `EVAL_RO` started a `#!lua` script that lacks `no-writes`, though it refused its writes.
- **Cause.** `SCRIPT` checked its subcommand only when it ran. No other server command with subcommands can be queued. Only `FCALL_RO` looked at declared flags.
- **Fix.** `SCRIPT` is checked against the table of commands as it is queued. `EVAL_RO` and `EVALSHA_RO` check the flags before the script starts.
- **Tests.** The guard `script_checks_differ`, also with `--read-only`.
- **Cost.** A `#!lua` script for `EVAL_RO` now needs `flags=no-writes`. `SCRIPT HELP` and `SCRIPT DEBUG`, which Tenure lacks, abort a transaction.

## B511: what a read-only script may call

- **Showed:** `EVAL_RO` could call `PUBLISH`, `SPUBLISH`, `PFCOUNT`, and `SORT` or `GEORADIUS` without `STORE`, which Valkey refuses there. So a user who had only `EVAL_RO` could publish.
- **Cause:** The check asked whether the call changes a key in Tenure. Valkey asks whether the command may.
- **Fix:** `Command::only_reads`, which is asked before a message is taken.
- **Test:** `a_read_only_script_calls_no_command_that_valkey_counts_as_a_write`.
- **Cost:** Such a script now needs `EVAL`, or the `_RO` form of its command.
