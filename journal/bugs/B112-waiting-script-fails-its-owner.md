Status: open. It showed in 3 runs of 3 with [the fix of B47](B47-scripts-take-all-room.md), and not in one run from before it, in which 12 of the 20 other scripts failed. The control passed.

# B112: a forwarded script that waits its turn gets `UNKNOWN`

- **Found by** reading that lengthy jobs now wait without limit, beside the limit on a channel's silence.
- **Showed as** "UNKNOWN the key's owner is out of reach; the request may have been applied, or may yet be" after 4.6 s, behind twenty scripts of 0.4 s. Nothing had failed. Sent straight to the owner, it got its result.
- **Promise.** `UNKNOWN` is for a write that was passed to a node that fails (`docs/clients.md`). No library retries it.
- **Cause.** `notice_silence` in `forward/peer.rs` gives a channel up after 4 s with no answer, and an owner says nothing about a job that waits. Other traffic on the channel hides it.
- **Suggested fix.** An owner that holds a channel's orders in a queue that advances could say so each second.
- **Test.** `tests/known-bugs/run BINARY B112` (`waiting_script_fails_its_owner`).
