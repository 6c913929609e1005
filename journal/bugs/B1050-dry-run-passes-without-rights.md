# B1050: `rewind --dry-run` passes for a user that cannot finish the rewind

- **Status.** Fixed.
- **Found by** outside testing of the operator's tools.
- **Shows as** a dry run that exits 0, and then a rewind that stops with `NOPERM … 'tenure.adopt'`, with 200 of 201 keys written.
- **Promise.** docs/archive.md: `--dry-run` "reads and checks all that the rewind needs".
- **Cause.** No command that writes was sent before the first key was written.
- **Script.** `dry_run_passes_without_rights`. It showed in 3 runs of 3, and the control passes.
- **Fix.** Once it has its plan, a rewind sends each command that this needs, with a version that no key has, and stops at `NOPERM`. That costs up to six round trips.
