# B175: a timed-out pipeline's queued writes undo a newer one, though the node has seen the hang-up

- **Found by** pipelining 1,300 `HSET`s of one key to a pool that answers in 30 ms, timing out after 0.2 s, and writing a newer value. It was undone in 27 rounds of 30.
- **Cause.** A hang-up counted only after 150 ms of silence, or of waits at barriers. Short waits for room in the window were neither. It was [B143](B143-write-behind-wait-lands-late.md) with another kind of wait.
- **Fix.** S20 asks no longer what a write waited for: once a hang-up has been seen, none starts, unless it came within 40 ms of its pipeline's first request. The adding up of waits is gone,
  and so are the flush's own allowance and the cases for a partition that is expected here.
- **A trap.** A pipeline's start used not to be noted once a hang-up had been seen. Under the new rule that would have refused a request that comes with its half-close on a connection that was used 50 ms before.
  Now a pipeline starts with any request that had nothing before it, in the buffer or in the socket.
- **Cost.** A pipeline that is half-closed later than 40 ms loses its remaining writes even with no stall, as the manual already allowed. A hang-up that is stuck behind unread bytes
  is looked for after one wait of 150 ms, but no longer after several shorter ones.
- **Tests.** `given_up::seen_hang_ups`, and the simulator's drill `given-up-writes`. The script that found it: 0 of 10 rounds, twice.

## Three leads from the same reading

All three were real. Each test fails on 9493c1a.

| Lead | Fix | Test |
|---|---|---|
| A write gets `TRYAGAIN` after a later one of its key has been given `MOVED`, so a library swaps them | Replies leave in order, so the redirect has not been sent: it is replaced by the refusal. Forwarding while any earlier request of the slot is unanswered would never redirect a hot key's client | `no_write_is_redirected_behind_one_that_is_refused_later` |
| A flush's delete that may yet land does not bar its connection's listings | A command's steps name their client, as requests do | `a_flush_whose_delete_may_yet_land_bars_its_connections_listings` |
| A flush trusts any hang-up for 100 ms | S20 covers it | `a_flush_stops_at_a_hang_up_that_comes_after_60_ms` |
