# B228: `CONFIG SET` was told that nothing changed, and the setting had changed

- **Found by** outside testing of messages, and an outside check of clients' records.
- **Showed as** `TRYAGAIN`, when the nodes were killed 0.3 s after the command.
- **Cause.** It has two steps (S46), and passed on the second one's refusal.
- **Fix.** Any failure of the second step is `UNKNOWN`, and says that the setting is saved. The same command again completes it.
- **Tests.** `a_setting_that_has_been_saved_is_not_refused`.
- **Cost.** None.
