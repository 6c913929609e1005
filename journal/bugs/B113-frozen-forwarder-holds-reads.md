Status: open. It showed in 3 runs of 3 with [the fix of B42](B42-forwarded-replies-memory.md), and not in 3 tries from before it, so it is a regression. The control passed.

# B113: a frozen forwarder stops a healthy owner's long reads for 4 s

- **Found by** pausing a node while its any-key clients read 4 MB values of another. [The design](../bytes-in-flight.md#what-remains) foresees it, and the manual does not.
- **Showed as** a wait of 4.0 to 4.1 s for a 300 KB key that did not move, read straight from its owner. Before, it was 0.04 s.
- **Promise.** "Other keys are unaffected" (the brief).
- **Cause.** Replies that cannot be written to the frozen node keep the owner's gate for long replies shut. The owner's end gives up only after `SILENCE_PATIENCE`, though the node is declared dead within a second.
- **Suggested fix.** Treat a channel that takes nothing as a slow client is treated, and stop counting its replies towards the gates. Or close it once the plan says that its node is dead.
- **Test.** `tests/known-bugs/run BINARY B113` (`frozen_forwarder_holds_reads`).
