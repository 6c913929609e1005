# B409: while the time was in doubt, requests with deadlines took a second

- **Found by** an independent attempt to break B400's fix, which caused it.
- **Showed as** 1.0 s for each `SET PX` and `TIME`, on a node whose machine was 5 s ahead, while one of the two other machines was frozen.
- **Cause.** Doubt counted as being outvoted, and each vote waited for the missing clock.
- **Fix.** A clock that is within the two possible times is not outvoted.
- **Test.** The guard `doubt_delays_deadlines`.
- **Cost.** None.
