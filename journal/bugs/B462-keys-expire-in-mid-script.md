# B462: keys expired in the middle of a script

- **Found by** an outside check of clients' records.
- **Showed as** a script that counted 999 of 1,000 keys with one deadline, of which only the first was in its `KEYS`.
- **Cause.** A script goes by the time at which it began. Another client's read went by a later one, and deleted a key that the script had yet to reach.
- **Fix.** S125: such a script begins again. It finds that out at its end, since beginning again at each such key could take a run for every key.
- **Tests.** `keys_of_one_deadline_expire_together_for_a_script_that_names_only_one`; the drill `undeclared-keys`, and its sabotage S125.
- **Cost.** Such a script runs twice.
- **Left.** A script with over 1,024 keys could still get 0 from `DEL`. That is [B512](B512-wide-script-misses-expired-key.md).
