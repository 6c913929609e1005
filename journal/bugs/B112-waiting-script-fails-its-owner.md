Status: fixed. It showed in 3 runs of 3 with [the fix of B47](B47-scripts-take-all-room.md), and not in one run from before it, in which 12 of the 20 other scripts failed. The control passed.

# B112: a forwarded script that waits its turn gets `UNKNOWN`

- **Found by** reading that lengthy jobs now wait without limit, beside the limit on a channel's silence.
- **Showed as** "UNKNOWN the key's owner is out of reach; the request may have been applied, or may yet be" after 4.6 s, behind twenty scripts of 0.4 s. Nothing had failed. Sent straight to the owner, it got its result.
- **Promise.** `UNKNOWN` is for a write that was passed to a node that fails (`docs/clients.md`). No library retries it.
- **Cause.** `notice_silence` in `forward/peer.rs` gave a channel up after 4 s with no answer, and an owner said nothing about a job that waits. Other traffic on the channel hid it.
- **Fix.** An owner replies to the sender's pulses twice a second, and the 4 s count from the last byte heard. A link that fails in either direction still ends the channel. A node that the plan calls dead, or that has lost the partition, must still give answers.
- **Elsewhere.** An owner that has no room for orders reads no pulse, and the sender's write to the socket timed out after 4 s too. Such an owner now speaks unasked, and that write has no limit of its own.
- **Cost.** A forwarded request waits as long as it would at its owner.
- **Test.** `forwarding::an_owner_whose_work_waits_its_turn_is_not_given_up`, which has both cases.
