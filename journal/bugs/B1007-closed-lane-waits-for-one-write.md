# B1007: one pipeline of a long read and a write stops a gateway's whole partition, until an unrelated script has ended

- **Status.** Open. It is new in 0.5.0: on 0.4.0 the read waits 0.1 s. No answer is wrong, and no data is lost.
- **Found by** outside testing of the core. A recorded load with slow scripts had a wait of 5.2 s at a gateway, while direct clients waited 0.5 s. That run was not traced, but it fits.
- **Shows as** a wait of 10 s for a short `GET`, with no fault. A script of 11 s runs at the owner, and one write of its slot waits for it, through a gateway.
  Another client of that gateway sends `GET` and `SET` of a value of 50 KB, in one pipeline. From then on, all of the gateway's requests for that partition wait for the script, though their keys are in other slots.
- **Promise.** docs/commands.md: "A long command does not block its node. Only requests for its own keys wait for it". S25 says that while such a write waits, "other connections' requests pass it".
- **Cause.** The write carries its read, and gets `Escorted::TOO_LONG`. `settle` (crates/front/src/replies/operations.rs) takes that for returned work, and closes the partition's lane.
  A closed lane sends nothing until all that it has in flight is back (`retry` in routing/stalls.rs). The owner has shut the waiting write out, but finds that only when it is executed, after the script.
  B111 left this wait for lanes that a real refusal has closed. Now plain pipelines close them. B1006 has the same start.
- **Script.** `closed_lane_waits_for_one_write.py`. It showed in 3 runs of 3. The control, with a value of 20 KB, passed 2 of 2.
- **Suggested fix.** Let `TOO_LONG` bar only its own session and slot, and leave the lane open. Also have an owner return the waiting orders of a generation as soon as it shuts that out, which ends B111's rest too.
