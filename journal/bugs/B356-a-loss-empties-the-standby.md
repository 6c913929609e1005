# B356: after `accept-loss`, an export deleted the lost keys from the standby

- **Found by** outside testing of the operator's tools.
- **Showed as** a standby that fell from 5,000 keys to 3,359, while the export went on.
- **Cause.** The loss took the feeds' heads, which looked like lag. The export then copied those partitions again, and deleted what the source lacked.
- **Fix.** A gap ends the export again. Copying again [was dropped](../export.md#why-it-was-dropped), and no release had it.
- **Tests.** `an_export_that_has_missed_changes_says_so_and_deletes_nothing`.
- **Cost.** After any exit, the next `--follow` needs an empty destination.
