Status: fixed. It was a regression from [the fix of B42](B42-forwarded-replies-memory.md).

# B113: a frozen forwarder stops a healthy owner's long reads for 4 s

- **Found by** pausing a node while its any-key clients read 4 MB values of another.
- **Showed as** a wait of 4.0 to 4.1 s for a 300 KB key that did not move, read straight from its owner. Before, it was 0.04 s.
- **Promise.** "Other keys are unaffected".
- **Cause.** Replies that cannot be written to the frozen node kept the owner's gate for long replies shut. The owner's end gave up only after `SILENCE_PATIENCE`, though the node is declared dead within a second.
- **Fix.** A forwarder that awaits answers sends a pulse every 50 ms ([B111](B111-readers-hold-up-forwarding.md)). The owner closes a channel that has been silent for 0.5 s, if it holds replies for it and a gate is shut (`forward/flow.rs`).
- **Not chosen.** Leaving those replies uncounted would let the channel's queued reads make more without bound. An owner that is not reading the channel cannot miss a pulse, and still waits 4 s.
- **Cost.** Long reads still wait about 0.55 s. A forwarder that pauses for that long at such a time loses its channel, and its unanswered writes get `UNKNOWN`.
- **Test.** `replies_for_a_frozen_node_do_not_hold_up_the_owners_clients`.
