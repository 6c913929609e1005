# B901: one slow bulletin hid a gateway's pause, and a write that was given up landed late

- **Found by** outside testing with a recorded load.
- **Showed** for 32 keys of 32. A bulletin came 0.12 s late, and the gateway was then paused for 0.22 s with its clocks stopped. A time-out in that pause passed for a half-close, and undid the client's later write.
- **Cause.** The gateway dated a reading from when it had asked, so its time was ahead by the delay, and the pause did not show. The excuse for a half-close rested on its showing.
- **Fix.** There is no such excuse: see [the order of events](../giving-up-by-order.md). The check for a pause is as it was, since it can now only add doubt.
- **Tests.** `slow_bulletin_hides_a_pause`, and the scene `time_out_at_a_suspended_gateway` with the sabotage `S22.gone`.
