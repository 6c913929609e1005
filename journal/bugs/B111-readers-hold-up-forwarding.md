Status: open. It showed in 3 runs of 3 with [the fix of B42](B42-forwarded-replies-memory.md), and not in 2 runs from before it, so it is a regression. The control passed.

# B111: readers of large values make a node's small forwarded writes fail

- **Found by** keeping a node at its limit of replies, beside light clients, with no fault.
- **Showed as** `TRYAGAIN the slot is changing owner` after 3 s for 12 of 12 one-byte `SET`s through an any-key port, while 250 other clients read 4 MB values through it.
  In `loads.limits`, small writes also got `UNKNOWN`, and a read of 2 KB waited 7.7 s. No slot moved. The owner's own clients were served in 0.13 s.
- **Promise.** "Bad clients cost bounded memory, and starve nobody" (`docs/promises.md`), and `UNKNOWN` is for a node that fails (`docs/clients.md`).
- **Cause**, from the code. `make_room` in `forward/peer.rs` stops the whole channel for up to 2 s before each long answer, so short answers wait behind all of them.
  The owner then stops reading orders (`BACKLOG_BYTES`), and takes that pause for a silence (`channel/silence.rs`). So it returns the next write, and the return too waits behind the long answers.
- **Suggested fix.** Let short answers pass long ones, or have the owner hold long ones until the forwarder grants room. A pause in a node's own reading should not count as silence.
- **Test.** `tests/known-bugs/run BINARY B111` (`readers_hold_up_forwarding`).
