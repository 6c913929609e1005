# B129: moving a memory node to a second host stops puts, with no warning

- **Status.** Open. 0.3.0 does not show it. [B90](B90-add-memory-stops-puts.md) foresaw it, but neither the manual nor the known issues name it.
- **Found by** spreading a pool of six nodes on one host, about half full, by [the manual's steps for a move](../../docs/operations.md#resize).
- **Shows as** `move-memory` exiting 0 with no warning, and overwrites getting `OOM` after about 29,000 of 45,000 keys. Two runs of two.
- **Promise.** Exit 0 leaves a pool that holds what it held, as `add-memory` and `repair --lost --address` ensure.
- **Cause.** The second host gets a copy of every write, and `move-memory` does not call `insist_on_room_at`.
- **Suggested fix.** A refusal would keep the node out of service, so record the move, and then say that puts will stop until more nodes are on other hosts. Warn of it in the manual's row for a move.
- **Script.** `move_stops_puts`.
