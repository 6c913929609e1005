# B1116: a refused promotion fixes the time of every later one with the same words

- **Status.** Fixed. It came with B913's fix, and was in no release.
- **Found by** an attempt to break the fixes of the standby.
- **Shows as** `--promote --delay 8s --overwrite` that goes back 38 s, and exits 0.
- **Cause.** The kept time was used silently, however old. Nothing can tell a second try from another incident.
- **Fix.** The same words are refused once they mean another time, and the error gives both as `--until`.
- **Cost.** A second try must name its time.
- **Test.** `a_promotion_takes_nothing_that_has_become_due_since_its_target_was_fixed`.
