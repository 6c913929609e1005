# B902: a slow memory node hid a compute node's pause, and a write that was given up landed late

- **Found by** outside testing with a recorded load.
- **Showed** for 40 to 48 keys of 48. A memory node stalled twice, and the only compute node was then paused with its clocks stopped. The clients did as in [B751](B751-woken-owner-swaps-writes.md).
- **Cause.** That member's reading was up to 1 s wide, and passed for a clock that had kept pace. The excuse for a half-close rested on the pause being found.
  By the code, a pause before a node's first reading of another clock was missed too, and so was one after a poll that had heard only its own machine.
- **Fix.** There is no such excuse, so none of the three can undo a write whose hang-up has arrived: see [the order of events](../giving-up-by-order.md).
- **Tests.** `slow_clock_hides_a_pause`, and `woken_front_swaps_writes --alone`, in which no clock at all shows the pause.
