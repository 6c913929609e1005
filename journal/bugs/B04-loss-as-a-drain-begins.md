# B4: one memory node lost as a drain began stopped keys for good

**Found by** running the operator's tools on real processes, and destroying a node 50 ms into another's drain.

**How it showed.** Up to half the keys gave `TRYAGAIN` for good, while `check` called the pool sound.

**Cause.** An owner dropped the draining seat as it named the new one, which became trusted only when *both* others had that root. With one of them
dead, a single trusted seat was left, and declaring it lost changed nothing.

**Fix.** [A seat moves in three steps](../moving-a-seat.md), and the old one counts until the new one is trusted. Where 0.3.0 left a new seat empty, the
members that are being drained stand in for the old one, so such a pool comes back by itself. That was tried on a pool which 0.3.0 had stopped.

**Cost.** A move takes two more writes, and about 0.1 s longer.

**Elsewhere.** While a move was unfinished, C3's "all three" and C4's "both others" counted the empty new seat in place of the old one, which may have
known of a rival. Both now need the old seat too.

**Tests.** The drills `loss-in-a-move` and `split-in-a-move`, with the sabotages `C13.dropped` and `C13.primed`;
`changes::a_node_that_dies_as_a_drain_begins_stops_no_key_and_can_be_replaced`.

**Wrong guess.** That the two seats which had been told should be read again before the new one is trusted. If one died just after it was told, the owner
asked it for ever: 4 seeds of 600.
