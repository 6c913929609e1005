# B401: scripts with long replies that only read made a small pool answer `OOM`

- **Found by** an independent attempt to break B201's fix, which caused it.
- **Showed as** `OOM` for another client's `SET` in a half-full pool of 192 MiB, while 40 clients of a gateway ran an `EVAL` that returned 1 MB.
- **Cause.** The annex took replies of any length from writes that had changed nothing.
- **Tried and undone.** Keeping those only up to 64 KiB ended the `OOM`. But the drill `repeats` then failed, as such a write's repeat got `UNKNOWN`.
- **Also failed.** Dropping acknowledged replies sooner did not end it alone. Their tombstones share a batch with the next reply, which waits for their room.
- **Fix (S130).** Such a batch waits only 100 ms, and for 2 s after a batch has found no room, no such reply is kept. A tight pool drops acknowledged replies every tick.
- **Tests.** `a_batch_does_not_wait_for_room_for_the_reply_of_a_write_that_changed_nothing`, not yet seen to fail without the fix. `reading_scripts_fill_pool` had 112 `OOM`s before, and none in two runs after.
- **Cost, and what is left.** The repeat of such a write gets `UNKNOWN` in those 2 s, as it does in a tight pool. One of the two runs, on busy cores, had that for 2 scripts of 7,984.
