# B148: moving memory nodes between two hosts stops puts, with no warning

- **Status.** Fixed. It was what [B129](B129-move-stops-puts.md)'s first fix left. 0.3.0 does not show it.
- **Found by** reading that fix, and then moving two of one host's three nodes to the other host, in a pool about half full.
- **Shows as** both runs of `move-memory` exiting 0 with no warning, and overwrites getting `OOM` after about 19,700 of 45,000 keys. Two runs of two. `status` warns of the lone node, but not of room.
- **Promise.** Exit 0 leaves a pool that holds what it held.
- **Cause.** `insist_on_room_at` checks only a move that gives a pool its second host. A move that shrinks one of two hosts lowers the capacity just as much.
- **Fix.** `move-memory` compares the live bytes with the room that the pool would have if every member were where the command reaches it. That covers B129, and nodes that move together.
- **Test.** `a_move_that_leaves_one_of_two_hosts_too_small_is_refused`, seen to fail without the fix.
