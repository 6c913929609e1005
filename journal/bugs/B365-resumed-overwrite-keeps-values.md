# B365: the manual resumed `restore --overwrite` wrongly

- **Found by** independent testing of the work after 65813d0e.
- **Cause.** It advised `--only-missing`, which keeps the old values.
- **Fix.** The manual says to repeat `--overwrite`.
