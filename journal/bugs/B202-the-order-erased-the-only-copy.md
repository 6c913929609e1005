# B202: the standing order erased the only disk that had some acknowledged writes

**Found by** outside testing of disks and repair.

**How it showed.** A node from `add-memory`, which has no seats, was down. Another came back on a snapshot, and the owners had crashed with it. The order gave the first up, and it erased its disk when it returned.
12 of 100 acknowledged overwrites were gone, and `check` called the pool sound.

**Cause.** Only the suspension of a seat ended an idle run on a stopped node ([B253](B253-idle-runs-on-a-stopped-node.md)), so no root said where the log ended, and the heir believed the snapshot's marker.
The returning node then checked the pool against itself, and never read its own disk.

**Fix.** Owners end such runs (C27). That leaves the case where all fail at once. There the heir records where it ended the log, and the node compares its disk with that before it erases anything (C28).
[The options](../erasing-a-disk.md).

**Tests.** The drill `restart-beside-the-absent`, which fails with `C27` or `C28` broken, and the model `erasing`.

**Cost.** One small append for each partition that is taken over in doubt. After a power cut under load, a node that was given up may hold a batch that its partner never got. Nothing shows that this was never acknowledged, so it keeps its disk until an operator empties it.
An heir of 65813d0e records nothing, so the rule holds only once every compute node, and the returning memory node, have been upgraded.

## The rest: a snapshot of the last moment was served

The disk was kept, but the order still gave it up beside a snapshot that was newer than the planner's tally, and served the old values with `status` ok. `repair --lost` looked at no tally, and without an order there was none.

- The planner always tallies, and every declaration checks (C29).
- A worker that loses a member tallies the last that it saw (C40). So nothing is missed while a compute node that acknowledged the writes lives.
- A boot names its files (D7). A copy of a directory may be of any moment, so it lacks every tally until the pool has been whole with it.
- `accept-loss` of the old disk is the way on, if its partner is really gone.

**Tests.** `a_node_is_not_given_up_beside_a_copy_of_its_partners_last_moment_until_the_loss_is_accepted`, `with_two_copies_a_worker_tells_the_keepers_what_a_member_that_it_lost_must_have`, the sabotage `D7`, and the script `snapshot_of_the_last_moment`.

**Cost.** Every pool of two copies has five small writes a second on each keeper, and five reads on each member. If directories are copied while their partner is dead, and before its seats were suspended, `repair --lost` needs an `accept-loss` first, even if the copies lack nothing.

### What is left, and why

It takes a snapshot that keeps the files' inodes, as a device's does, from the last half second; the death of its partner in that time; and the death of every compute node that wrote then, before it tells a keeper. `snapshot_of_the_last_moment --in-place` shows it.

Take two histories. In one, power fails everywhere at some instant, and node A never returns. In the other, B's device is snapshotted at that instant, one more write is acknowledged by A and B, power fails, and B is restored.
The write touched only A, B and a process that is dead. So all that survives is the same, bit for bit, and whatever serves the first serves the second. Each way out breaks another promise:

| Option | Price |
|---|---|
| Never give a member up beside a partner that has restarted | After any power cut that one disk does not survive, its keys stay down until an operator accepts a loss. That is [B249](B249-the-order-slept-after-a-power-cut.md) again. |
| Tell a third node of each batch before it is acknowledged | It must follow the two syncs, or a batch in flight at a power cut would look like a lost one. So every write would wait for two syncs in turn. |

The second is not enough either. Let the third node of three stop at the instant of the snapshot, as the script has it. Writes must go on while any one node is down, so that write can be told to no third node.
A note on B that it writes without a witness comes after the snapshot, and is lost with it. The two histories are again the same on every disk that survives.
So a pool of three cannot have all of these: writes while one node is down, an order that acts after a power cut, and no loss here. A larger pool could, at the price in the table, unless its witnesses stop too.
