# B190: a clone of a pool displaced its original

Three directories of four were copied, and recorded with `move-memory`. The clone's standing order gave up the fourth member, and later admitted an empty node at its address, which was the original's.
The original's workers read the directory there, followed the three moves, and served the clone's values.

The same commands, in the same order, make a real move of three nodes whose old directories are then restarted by mistake. Every disk has the same bytes in both histories.
The right values are on the old disks in one, and on the new disks in the other. So only an error is right in both.

## The first fix, which was wrong

A worker tried the former addresses for 1 s, and gave errors while two old disks answered. That took silence for evidence.
It followed the clone if the original was slow, stopped or restarting, forgot an address that had failed once, and left out pools of one copy.
I had argued that a silent original cannot be told from a real move. That overlooked two things which differ: what the worker has seen, and what its operator has told it.

## The rule (C26)

| Who | Evidence | Result |
|---|---|---|
| A worker that starts | Two members of a partition have moved to addresses that its `--pool` lacks, and that has an address which may be an old one | It waits for a corrected `--pool`, whether or not the old disks answer. The manual has always asked for that correction. |
| A running worker | The new disks lack a boot or a write that it saw on the old ones | It stops before it uses them. It needs no answer from the original. |
| A worker that saw nothing after the copy | Two old disks answer. It asks before it follows, and then every second for as long as it lives | It stops. |

An entry has a new flag, which says that the member has ever moved. None of this depends on the number of copies.

A clone can also share a member that both pools still use, with no standing order. It then writes newer roots there, and the original's heirs would adopt them before any gossip.
So moves are written to a disk before anything else is, and are read after any root that two trusted seats do not stand for.

## Options

| Option | Verdict |
|---|---|
| Ignore a move if the old disk answers and has been written since | After a real move, a worker that has not heard of it may write to the old disk. |
| Read no directory from a disk that the other members do not name | After a real move, restarted old disks would then serve old values. |
| The standing order admits no empty node after a move | Real pools would stop healing, and the member that both name remains. |
| Stop for one old disk | One forgotten service would stop a pool that tolerates an old disk. |
| Stop on hearing of two moves at once | Whether two real moves stop the fleet would depend on how quickly they were typed. |
| Resume once an old disk falls silent | That is the first fix's hole again: a restart of the original would hand its workers to the clone. |

## What no server can prevent

`move-memory` is the operator's declaration that the old directory is gone, and it refuses while that answers. If the declaration is false, two kinds of worker still serve the clone:

- One whose `--pool` has none of the old addresses. It has been told to serve that pool.
- One that has run since before the copy, and has not reached two of the old disks since. All that it has ever received is what a real move sends, which must be followed. It stops once they answer.

A copy that records no move, and keeps the original's addresses, is a pool whose disks have gone back to snapshots.

The same holds of a whole copy that was declared, while its original is out of reach: `copy_is_served_apart --declared` shows it.

## Undeclared copies (C48)

I had argued the same of an undeclared copy, because a rule that refused it would refuse every real move. It refuses one only until `move-memory`, which the manual has always asked for.
So workers now use no unproven alias. The flag of members that were added beside such aliases went with it.

| Option | Verdict |
|---|---|
| A flag that says that addresses are translated | It would keep the hole, and the split of a pool of one copy, for a use that the manual never offered. Recording addresses that compute nodes can reach does as well. |
| Tell a copy by the identity of its files (D7) | A snapshot of a block device keeps that. |
| Bar commands too | A pool of an earlier format could then be neither migrated nor moved, nor a loss accepted after a move. They answer no client. |

`tenure dev` had relied on the hole, since its memory nodes get new ports on each run. It now records the moves.
The tests are `a_whole_copy_is_served_only_once_it_is_declared_to_be_the_pool`, and the drill `outdated-copy` with the sabotage `C48`.

## Cost

After real moves of two neighbours, two restarted old directories end the compute nodes that ran through the moves. They start again with a corrected `--pool`.

## Tests

`pool/tests/pool/clones.rs` has each row of the table, with one copy and two. `a_clone_that_takes_an_empty_node_of_the_original_does_not_take_its_compute_nodes` is the reported case, and ends by reading all of the original's keys.
The simulator's drill `clones` has four sabotages: `C26`, `C26.history`, `C26.watch` and `C26.root`.

The first guess at recovery was only to stop the shared node. That left 750 keys of 1,000 unavailable, in a pool whose other three nodes had all restarted. Emptying it and running `repair` brought all of them back.
