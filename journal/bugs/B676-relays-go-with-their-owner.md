# B676: when a hot slot's owner falls silent, its relays are dropped and chosen again

**Open.** Found by [the rehearsal](../rehearsal.md). No answer was wrong, and what it costs was not measured.

**How it shows.** 1.5 s after the zone with the owner was lost, the slot's 16 relays became 6, 5, 4 and 1, and 0.3 s later 13. Each change redirects clients, and closes the connections of those that come back.

**Cause, by the code.** A relay that cannot reach the owner is dropped (B52), even if none can. The planner should blame the owner once most are cut off, and keep them.
