# B416: a write that gets `UNKNOWN` and then lands has no events

- **Found by** the simulator's assertion of S89, and shown by independent testing. 65813d0e has it too.
- **Showed as** a subscriber that stayed connected and missed an `incrby`, after all journals had stalled for 5 s.
- **Cause.** A job's messages are dropped when it is given up, though its batch may still be saved.
- **Fix.** S117: the partition's feeds of events end then. The messages of such a script are still dropped, as its client was told that they may be.
- **Test.** The guard `unknown_write_has_no_event`.
- **Cost.** Those subscribers connect again.
