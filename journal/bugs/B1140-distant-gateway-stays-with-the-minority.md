# B1140: a gateway finds the larger side of a split, and goes back to the nearer one

**Fixed.** Found by an outside attempt to break [B946](B946-gateway-follows-the-minority.md)'s fix. No answer was wrong.

**How it showed.** Gateways stood in the zone that was cut off, 120 ms from the other zones' nodes. They served no key for the whole split.

**Cause.** A gateway that has found a better node dials it first, and all others a third of its patience later. That patience was learnt from the near node, so the head start was 50 ms, and the near node answered first.

**The fix.** The patience starts again from its greatest, 2 s, and shrinks with each answer. The script's longest wait went from 16.8 to 1.7 s.

**What is left.** A better node whose handshake takes over 0.67 s still loses. One that freezes just after the change is noticed up to 2 s later.

**Test.** The script `distant_gateway_stays_with_the_minority`.
