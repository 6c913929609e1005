# B750: a woken machine sends a write that was given up to an owner that never saw it fall silent

- **Status.** Open.
- **Found by** the load `woken`, which pauses gateways and compute nodes so that none of their clocks counts the pause. In its first run, 3 of 737 abandoned writes undid a later one.
- **Shows as** an acknowledged `SET` being undone. A client connects during the pause, sends `SET key old`, times out after 210 ms and closes. `SET key new` is acknowledged at the owner, and the front wakes.
  `old` landed 24 times of 24 if the owner had been restarted meanwhile, through a gateway or the any-key port. So it did with no other fault, through a gateway that had never used that owner. With clocks that count the pause, it never did.
- **Promise.** Pausing is harmless, and a write that was given up never overwrites its client's later ones.
- **Cause, by reading.** The front's clock says that the connection is new, so its hang-up is excused as a half-close (S20). Only the owner's doubt makes the front look at other clocks (S22, S280).
  That needs a silence on a channel from before the pause, and a write that this owner has seen. [B137](B137-woken-machine-forwards.md) had named the first of these gaps.
- **Script.** `woken_gateway_meets_new_owner`, also with `--unused` and `--any-key`.
