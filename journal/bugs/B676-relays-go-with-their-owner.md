# B676: when a hot slot's owner falls silent, its relays are dropped and chosen again

**Fixed.** Found by [the rehearsal](../rehearsal.md). No answer was wrong, and what it cost was not measured.

**How it showed.** 1.5 s after the zone with the owner was lost, the slot's 16 relays became 6, 5, 4 and 1, and 0.3 s later 13. Each change redirects clients, and closes the connections of those that come back.

**Cause.** A relay that cannot reach the owner is dropped (B52), and that was so even if the owner had stopped. Relays miss it after 1.1 s, and stop looking once the plan calls it dead.
That takes 0.6 s, plus the grace that it had asked for, plus any election. In the simulator an election and slow takeovers were not enough: the owner had to have been late just before. The rehearsal's logs were not checked for that.

**Fix (M46).** A miss counts only while the planner hears the owner's beats.

We first meant to blame the owner once most relays were cut off. But the first few would be dropped before most had reported. And clients may still reach an owner that no node reaches, so they would wait at its relays for ever.

**Tests.** `relays_outlast_an_owner_that_falls_silent`, which fails without the fix, and `an_owner_that_beats_loses_its_relays_even_if_none_reaches_it`.
