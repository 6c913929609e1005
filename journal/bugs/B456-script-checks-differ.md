# B456: two checks of scripts differed from Valkey's

- **Found by** a check of the manual.
- **Showed as** `MULTI` queuing an unknown subcommand of `SCRIPT`, so that `EXEC` ran where Valkey aborts. It did the same for a wrong number of arguments. And `EVAL_RO` started a `#!lua` script that lacks `no-writes`, though it refused its writes.
- **Cause.** `SCRIPT` checked its subcommand only when it ran. No other server command with subcommands can be queued. Only `FCALL_RO` looked at declared flags.
- **Fix.** `SCRIPT` is checked against the table of commands as it is queued. `EVAL_RO` and `EVALSHA_RO` check the flags before the script starts.
- **Tests.** The guard `script_checks_differ`, also with `--read-only`.
- **Cost.** A `#!lua` script for `EVAL_RO` now needs `flags=no-writes`. `SCRIPT HELP` and `SCRIPT DEBUG`, which Tenure lacks, abort a transaction.
- **Left.** A read-only script may still call `PUBLISH`, `SPUBLISH`, `PFCOUNT`, and `SORT` or `GEORADIUS` without `STORE`, which Valkey refuses there. They change no key in Tenure, and refusing them would break programs that work.
