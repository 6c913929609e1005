Status: fixed. It was a regression from [the fix of B42](B42-forwarded-replies-memory.md).

# B111: readers of large values make a node's small forwarded writes fail

- **Found by** keeping a node at its limit of replies, beside light clients, with no fault.
- **Showed as** `TRYAGAIN the slot is changing owner` after 3 s for 12 of 12 one-byte `SET`s through an any-key port, while 250 other clients read 4 MB values through it.
  In `loads.limits`, small writes also got `UNKNOWN`, and a read of 2 KB waited 7.7 s. No slot moved. The owner's own clients were served in 0.13 s.
- **Promise.** "Bad clients cost bounded memory, and starve nobody" (`docs/promises.md`), and `UNKNOWN` is for a node that fails (`docs/clients.md`).
- **Cause**, from the code. `make_room` in `forward/peer.rs` stopped the whole channel for up to 2 s before each long answer, so short answers waited behind all of them.
  The owner then stopped reading orders (`BACKLOG_BYTES`), and took that pause for a silence (`channel/silence.rs`). So it returned the next write, and the return too waited behind the long answers.
- **Fix.** Long answers wait at their owner, in a window of 2 MiB that the forwarder moves when its clients have room (`channel/window.rs`, `forward/flow.rs`). Short answers pass them, except within one session:
  if the channel then broke, a read would be sent again and see a later write. Replies that are charged no longer stop the owner's reading.
- **That was not enough.** The first write after a silence goes back, and its lane then waits for every read of its partition: 4 of 4 writes still got `TRYAGAIN`.
  Renewing the owner's count at a pulse hid that, until a real pause of 150 ms.
- **The second fix** has two parts. The owner [drops and asks again](../late-writes.md#between-nodes) where it returned, after a silence or a partition's arrival, and that closes no lane.
  And a lane that is stalled but not closed, as after its own node's pause, goes on at once if its way is the same (`routing/stalls.rs`).
  Beside 250 readers and through a pause of 0.2 s, about 180 small writes in each of three runs were all answered within 0.3 s.
- **Cost.** A round trip between long answers of over 2 MiB, and 20 small messages a second on a busy channel. Throughput was not measured.
- **What is left.**
  - While an owner has no room for orders, it cannot hear the window move, and lifts it to avoid a deadlock. The forwarder then stops the channel as before.
  - Answers of up to 256 KiB have no window. They stop the channel while clients are reading 96 MiB.
  - A lane that is closed by a real refusal still waits for its reads. All three are from the code.
- **Tests.** `small_writes_pass_the_long_replies_of_their_channel`, `after_a_pause_a_small_write_does_not_wait_for_the_long_reads_of_its_partition`, and that of `window.rs`.
