# B242: `CLIENT KILL TYPE normal` closed subscribers

- **Found by** an outside reading of the code.
- **Showed as** subscribers that were listed and killed as `normal`, and never as `pubsub`.
- **Cause.** The filter was older than pub/sub.
- **Fix.** It tells the two apart.
- **Test.** `serving::closing::subscribers_are_a_type_of_their_own`.
- **Cost.** None.
