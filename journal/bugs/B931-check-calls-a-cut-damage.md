# B931: `check` called a sound pool damaged, and named `accept-loss`

- **Status.** Fixed, by C84.
- **Found by** outside testing of the storage core.
- **Showed as** "its record is invalid" when a memory node paused for 0.2 s during a check, under long values. The next check passed.
- **Cause.** The check followed a link that only one copy had. The owner then cut the log, and freed the linked segment. The check tried again only after a new checkpoint.
- **Fix.** It tries again whenever the root has another run too. So do the counts that `repair` makes before it gives up a member.
- **Test.** The drill `checked-cut`, which catches the sabotage `C84`.
