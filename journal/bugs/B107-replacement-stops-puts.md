# B107: a replacement on a second host stops every put

- **Found by** looking for other ways than `add-memory` by which a pool gains its second host ([B90](B90-add-memory-stops-puts.md)).
- **Shows as** `repair --lost N --address` taking a node that `add-memory` has just refused as too small. It exits 0, and the first overwrite gets `OOM`. Two runs of two.
- **Promise.** [The manual's step for a node that is gone](../../docs/operations.md#when-a-memory-node-fails) should leave a pool that holds what it held. The replacement has the size of the lost node.
- **Cause.** Only `add-memory` calls `insist_on_room_at`.
- **Fix.** `repair --lost --address` makes the check of [B90](B90-add-memory-stops-puts.md).
- **Test.** A step of `cli::copies::a_second_host_that_could_not_hold_a_copy_of_everything_is_refused`, which fails without the fix. The script that showed the bug passed once with it.
