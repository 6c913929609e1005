# B456: two checks of scripts differ from Valkey's

- **Found by** a check of the manual.
- **Showed as** `MULTI` queuing an unknown subcommand of `SCRIPT`, so that `EXEC` runs where Valkey aborts. And `EVAL_RO` starts a `#!lua` script that lacks `no-writes`, though it refuses its writes.
- **Open.** No fix has been tried. `script_checks_differ` is expected to fail, also with `--read-only`.
