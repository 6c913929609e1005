# B754: a woken node tells its gateway that no time has passed

- **Status.** Fixed, by S293.
- **Found by** asking whose clock a gateway compares its own with, after the fix of [B750](B750-woken-front-meets-new-owner.md).
- **Shows as** B750 does, 24 times of 24, if the node that the gateway follows is on the same paused machine. The pool and the key's owner are on others.
- **Cause.** A bulletin has the node's time, which nobody has confirmed. That has stood still with the gateway's.
- **Script.** `woken_gateway_meets_new_owner --unused --beside`.
- **Fix.** An inquiry says whether its gateway wants the time, and the node then confirms its own first. The script went from 24 of 24 to 0 of 24. The simulator has no scene for it.
- **Not chosen.** Confirming it for every inquiry. News of an heir would then wait for the pool, just when that may be slow.
