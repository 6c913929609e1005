# B500, B501: an error for a limit replaced a saved pop's reply

- **Found by** outside testing, with no fault.
- **Showed:** A script popped a job, and published to a channel of 5,000 bytes, or 24 MiB to any. It was saved, and got an error, so nobody had the job (B500). In a transaction whose reply had passed 64 MiB, a pop ran and an error took its place (B501).
- **Cause:** A message met its limits only when it was sent, after the save. A transaction went on past its limit, and dropped the replies.
- **Fix:** S140. A message is checked when it is made. A transaction with too long a reply is undone.
- **Tests:** `crates/tenure/tests/serving/taking.rs` tries each command that takes an element, at each limit, by each port.

## The rest of the kind

Every place that writes an error after an execution was read.

| Place | Verdict |
|---|---|
| A script pops, and then one of its commands is over a limit: a value, a member, a pattern, `LCS`, a reply | **The same bug.** Valkey has none of these limits, so the script works there. Its error kept the pop. It is now undone. |
| A transaction pops, and publishes to too long a channel | **Nearly.** The pop's reply was there, but libraries raise a step's error for the whole transaction. It is now refused as it is queued. |
| A script's message whose channel is out of reach | [B439](B439-saved-script-loses-reply.md) |
| The store's limits: time, bytes, keys, room, a receipt's room | Sound. They refuse before anything is staged. |
| A channel's largest message, 160 MiB | Sound. A reply and its messages are within the budget of 144 MiB. |
| A transaction's step that fails, or whose message cannot be sent | Only that step has an error. |
| A script's own errors, and Lua's limits on nesting | They keep its writes, as in Valkey. |
| A lost answer whose receipt cannot be had | `UNKNOWN`, which says so. It takes a fault. |

**Rejected:** ending a script at once when a command is over a limit. A script that catches the error and goes on works today, and loses nothing.

A front is told only the limit on values. The limit on keys, and so on channels, is twice its square root in every pool, and each owner asserts that. So no message between nodes changed.
