# A receiver waited 5 s for itself to hand a partition over

- **Found by** the simulator's long set: seed 72003221 at `aca4df6`, with a power cut during a handover.
- **Showed as** one partition getting no service for 5 s after the last fault. No answer was wrong.
- **Cause.** The giver had moved its promises, and the receiver then failed to open the partition. The plan still named the giver, so the receiver posted a new offer. By then the seats named the receiver itself, so nobody could accept.
  The plan soon followed the seats, which counts as still wanting the offer, so it stood for its whole 5 s. No heir acts while the named owner beats.
- **Fix.** A worker makes no offer for a partition whose latest promise is its own. The attempt fails at once, and it takes the partition over, as for any seats that name it.
- **Tests.** With only this change the seed is the same until then, and the partition is served 90 ms after the failure. `a_receiver_that_the_seats_already_name_does_not_wait_for_a_giver` fails without the fix.
