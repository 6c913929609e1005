# B753: a poll that straddles a pause hides it

- **Status.** Fixed, by S294.
- **Found by** the load `woken`, on the build with the fixes of [B750](B750-woken-front-meets-new-owner.md) and B751: 1 of 993 abandoned writes undid a later one.
- **Shows as** B751 does, if a memory node stalled just before the pause and answers at its end. With a stall of 0.5 s, 40 of 80 acknowledged `SET`s were undone, and with one of 0.1 s, 8 of 80.
- **Cause.** A pause is noted only if every reading has leapt. A poll that was waiting for the stalled node has one reading from after the pause, and the rest from before.
  In the next poll the rest leap, and that one keeps pace. Both times it passes for clocks that have been set.
- **Script.** `woken_front_swaps_writes --late-clock`.
- **Fix.** A poll in which only some clocks have leapt is made again, and that one is compared with the earlier readings. The script went from 40 of 80 to 0 of 80. The simulator has no scene for it.
- **Not chosen.** Taking any leap, or a leap of the vote, for a pause. The mixed readings would still be adopted, and the one that had leapt could then confirm a time from before the pause.
