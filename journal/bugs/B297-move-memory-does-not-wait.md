# B297: `move-memory --wait` did not wait while all memory nodes were starting

**Found by** outside testing of disks.

**How it showed.** It exited at once with "Connection refused". If nodes had swapped addresses and only one was up, it advised `accept-loss` for a sound node.

**Cause.** The pool was opened once, before the retries. So did `add-memory` and `repair`.

**Fix.** All three wait for the pool. `move-memory` also opens it anew for each attempt, and tries again after any failure while a member is out of reach.

**Cost.** While a member is down, a move that is rightly refused takes `--wait` to say so.

**Test.** `a_move_waits_for_memory_nodes_that_have_changed_places_and_start_one_by_one`.
