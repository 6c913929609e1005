# B753: a poll that straddles a pause hides it

- **Status.** Open.
- **Found by** the load `woken`, on the build with the fixes of [B750](B750-woken-front-meets-new-owner.md) and B751: 1 of 993 abandoned writes undid a later one.
- **Shows as** B751 does, if a memory node stalled just before the pause and answers at its end. With a stall of 0.5 s, 40 of 80 acknowledged `SET`s were undone, and with one of 0.1 s, 8 of 80.
- **Cause, by reading.** A pause is noted only if every reading has leapt. A poll that was waiting for the stalled node has one reading from after the pause, and the rest from before.
  In the next poll the rest leap, and that one keeps pace. Both times it passes for clocks that have been set.
- **Script.** `woken_front_swaps_writes --late-clock`.
