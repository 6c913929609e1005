# B1117: after an accepted loss, a rewind gives an expired key its older value

- **Status.** Fixed. It was the rest of [B909](B909-rewind-after-loss-undoes-sound-writes.md).
- **Found by** an attempt to break the fixes.
- **Shows as** keys that clients had set for 3 s during the outage, and that have their earlier value again, with no deadline. The rewind exits 0.
- **Cause.** A missing key counted as lost whenever the archive's last state was a value, and it got the state of the rewind's second.
- **Fix.** A last state that has expired counts as absent. A missing key whose changes are all after the archive's last second gets the last state, unless that has pages.
- **Test.** `after_a_loss_keys_are_compared_with_what_the_archive_has_seen`.
