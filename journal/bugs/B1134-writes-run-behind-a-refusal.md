# B1134: the manual said that all writes behind a refused one are refused

- **Found by** outside testing of [the new rule](../giving-up-by-order.md). It is in no release.
- **Showed** as `TRYAGAIN` for the first write of a half-closed pipeline at a gateway, and `OK` for 17 of the 20 other keys behind it. Each reply was true, and each key kept its order.
- **Cause.** Those had left before the refusal came back, as with any other refusal.
- **Fix.** The manual and S20 now say so. Stopping them would take a round trip for each write.
