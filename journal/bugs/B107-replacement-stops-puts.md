# B107: a replacement on a second host stops every put

- **Status.** Open.
- **Found by** looking for other ways than `add-memory` by which a pool gains its second host ([B90](B90-add-memory-stops-puts.md)).
- **Shows as** `repair --lost N --address` taking a node that `add-memory` has just refused as too small. It exits 0, and the first overwrite gets `OOM`. Two runs of two.
- **Promise.** [The manual's step for a node that is gone](../../docs/operations.md#when-a-memory-node-fails) should leave a pool that holds what it held. The replacement has the size of the lost node.
- **Cause.** Only `add-memory` calls `insist_on_room_at`.
- **Suggested fix.** Call it in `declare_lost` when there is an address. Unlike `move-memory`, that has changed nothing yet.
- **Script.** `replacement_stops_puts`.
