# B37: a full pool refused deletes while a memory node was down

**Found by** fault tests of storage on real processes.

**How it showed.** With one of three nodes killed, up to a quarter of the partitions refused every `DEL`.

**Cause.** Each partition that leaves the dead node needs a segment on another pair. The reserve had one for each partition that was usually on a node,
and a segment with one tombstone was never given back. Puts could fill the rest of it, and survivors that were moved off the dead node could take the
remainder of the reserve.

**Fix.**

- A node reserves two segments for each partition that has a seat on it, as far as that is under a 24th of it.
- While the reserve is short, a cycle ends a run whose last segment has only tombstones, and so frees it. Partitions take turns, however many there are.
- While space has run out, a put enters such a segment only once it has claimed a free one.
- A worker changes a list one claim at a time. Thirty-two at once mostly lost to each other.
- A cycle with no log and no room for victims no longer rewrites its index in vain.
- Survivors that repay nothing leave the room for deletes alone.

**With 400 GB of data** there are 16,384 partitions. On 16 nodes of 67 GB, each reserved 1,000 segments for 2,048 partitions, so deletes could stop with no
failure. Now they take turns. A failure also moves the indexes of 1,024 partitions, one or two segments each, to each neighbour. With 8 nodes it is 2,048, and a list held only 2,000.
That was shown with 8,192 partitions on three nodes of 512 MiB, with 4 KiB segments and values of 1 KB: with a node down, 1,342 partitions had yet to delete their one key when none had succeeded for 15 s. With [longer lists](../longer-reserve-lists.md)
all 8,192 did, in 370 s on four shared cores, and some after a `TRYAGAIN`. With values of 7 KB it did not show, since each delete freed a segment.

By arithmetic, a list now has room for 400 GB of data on six nodes or more (`a_pool_of_a_terabyte_on_few_nodes_has_room_for_the_indexes_that_a_node_inherits`). On three to five, of 240 to 400 GB each, it may not.

**Cost.** With default settings, up to 3% more of each node is reserved.

**Limit.** The indexes of all that a node inherits must fit there too. With one segment for each seat, the original case still failed in 2 runs of 4. Very small
records make larger indexes, so a full pool of those may still refuse some partitions' deletes until the node is back, or others' deletes have freed space.

**Test.** The drill `many-small-deletes`, and the sabotage `S10.return`.

**Wrong guess.** Giving segments back only once half of the reserve was gone. Idle partitions kept the other half, and 2 seeds of 91 stopped for good. And counting a cycle's dead pages
as repayment for survivors from another node, which left its new pages to take the room for deletes.

**A later test** filled a pool whose reserve took 2,748 segments, and stopped a node. 8% of deletes still got `TRYAGAIN`, against 39% on 0.3.0, and 46% in a pool that 0.3.0 had filled before the upgrade.
