# `repair` exited 0, with nothing repaired, if its output was closed

- **Found by** running the operator's tools with a pipe whose reader had gone.
- **Cause.** Every subcommand took a broken pipe for success, which suits `status | head`.
- **Fix.** Only `status` and `top` do. `check`, `repair` and the rest exit 1.
- **Test.** `cli::output::only_a_command_that_just_shows_succeeds_once_its_output_is_closed`, which fails on 0.3.0.
