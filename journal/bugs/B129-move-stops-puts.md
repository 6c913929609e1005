# B129: moving a memory node to a second host stops puts, with no warning

- **Status.** Fixed. 0.3.0 does not show it. [B90](B90-add-memory-stops-puts.md) foresaw it, but neither the manual nor the known issues name it.
- **Found by** spreading a pool of six nodes on one host, about half full, by [the manual's steps for a move](../../docs/operations.md#resize).
- **Shows as** `move-memory` exiting 0 with no warning, and overwrites getting `OOM` after about 29,000 of 45,000 keys. Two runs of two.
- **Promise.** Exit 0 leaves a pool that holds what it held, as `add-memory` and `repair --lost --address` ensure.
- **Cause.** The second host gets a copy of every write, and `move-memory` does not call `insist_on_room_at`.
- **Fix.** `move-memory` refuses a move that leaves too little room. The first check looked only at a second host, and missed [B148](B148-move-leaves-a-small-host.md).
- **Not chosen.** Recording the move with a warning, which keeps the node in service and stops puts. A refused node can be started where it was.
- **Cost.** A well-filled pool of one host can no longer be spread by moving its nodes one at a time. The second host begins with a node that could hold all the data, or with several that move together.
- **Tests.** `a_move_to_a_second_host_that_could_not_hold_a_copy_of_everything_is_refused`, seen to fail without the fix. The script passes, with its control.
