# B169: a lost connection makes a restore leave out keys that nobody wrote

- **Status.** Fixed. It came with the fix of [B1's repetitions](B01-late-writes-of-tools.md#repetitions), which names it as a cost. The code before it exits 0 with every key, and 0.3.0 lacks the check. Nothing was silent, and a second run mended it.
- **Found by** reading that fix, and then silencing one of the tool's connections with a relay. Random cuts did not show it.
- **Shows as** exit 1, with up to a batch of keys missing and each said to have "changed since", though no client wrote anything. Two runs of two, in each of two ways:
  1. `--overwrite` loses its requests, and the old values expire during the 6 s that it waits. A cache is the usual case.
  2. `--only-missing` loses its replies, and a client has begun a `SCAN` between the tool's versions and its loads.
- **Promise.** "They carry on through crashes", and a write is left out only "if the key has changed" (`docs/backup.md`); "if an application changed it" (`CHANGELOG.md`).
- **Cause.** `Table::has_ended` takes every forgotten version for a write. In 1, `remove_expired` forgets it, so the allowance for expiry in `State::leads_to` applies only after a change of owner.
  In 2, the tool's own `TENURE.LOADNX` does: it is refused with `CHANGED`, but `dispatch` forgets the version of any update.
- **Fix.** The tools no longer infer what became of a write: they get its [receipt](B01-late-writes-of-tools.md#receipts). Marking versions that ended without a write would have mended these two cases, and left the guess.
- **Tests.** In `data::late_writes`, `old_values_that_expire_while_writes_are_lost_leave_no_key_out` and `nor_does_a_scan_that_ends_their_versions_before_they_arrive`. Both fail on 9493c1a.
