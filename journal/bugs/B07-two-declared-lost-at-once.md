# B7: two `repair --lost` at once both passed

**Found by** running the operator's tools on real processes.

**How it showed.** Both nodes were lost for good, half the keys stopped, and `accept-loss` refused both.

**Cause.** Each command checked, and then published with no arbiter.

**Fix.** [Changes pass through one order](../order-of-changes.md), and one whose directory has changed since its check is checked again. `accept-loss` takes
back a member that was declared lost, as one that is being drained. On a pool that 0.3.0 had stopped so, every key came back.

**Cost.** A change needs two of the first partition's seats.

**Elsewhere.** Drains, replacements and additions had the same race. `move-memory` could outrank a departure by its revision; now the stage comes first.

**Tests.** The drill `rival-declarations`, with the sabotage `C13.order`; `of_two_replacements_for_one_member_one_is_refused` in the pool's tests;
`changes::of_two_disks_that_were_given_up_one_is_taken_back_and_no_key_is_lost`.

**Wrong guess.** A CAS on one keeper, as ids had. That keeper may be the one that is lost, or old (B9).
