# B721: the guard of B147 assumed that no partition changes hands

**The script was wrong,** and the product's replies were right.

- **Found by** CI, where `time_out_taken_for_half_close` broke down at an assertion. That log is lost.
- **Showed as** `UNKNOWN` after 4 s, or `TRYAGAIN`, for the two `SET`s of the new connection. Unchanged, the script did so in 1 run of 48 with a debug build on busy cores, and in none of 40 with a release build.
- **Cause.** It pauses a node for 120 ms while its link to the only other node is stalled, and took it that the key stays with the paused node. It can leave in two ways.
  - The planner finds a starved worker short of capacity, and moves partitions. That was the one failure's cause.
  - The node is replaced after 150 ms without a beat. With pauses of 160 and 250 ms, 8 runs of 8 broke down.

  Then the `SET`s must cross the stalled link, and get `UNKNOWN`. Or the node finds that it was replaced, and refuses the writes of connections that were open. Any client can meet both, and [the manual](../../docs/clients.md) has them.
- **Wrong guess.** That B582's fix or S280 had a part in it. The new connection never hangs up, and its key is local unless it has moved.
- **Change.** Such a round is repeated, but only if the nodes' counters show a change of owner. Five rounds must still be judged, with the same timing.
- **Checked.** With S20 switched off, the old script and the new each showed the undone write in 4 runs of 4. The new one passed 24 runs of 24 on busy cores, with one repeated round, and 8 of 8 with a pause of 150 ms, with 12.
