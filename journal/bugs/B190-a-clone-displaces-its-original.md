# B190: a clone of a pool displaced its original

**Narrowed, and still open.** The reported case now gives errors. No rule can cover every case.

Three directories of four were copied, and recorded with `move-memory`. The clone's standing order gave up the fourth member, and later admitted an empty node at its address, which was the original's.
The original's workers read the directory there, followed the three moves, and served the clone's values.

## Why there is no complete fix

The same commands, in the same order, make a real move of three nodes whose old directories are then restarted by mistake. Every disk has the same bytes in both histories.
The right values are on the old disks in one, and on the new disks in the other. So only an error is right in both.

While the old disks do not answer, the history is that of a real move with no mistake, which must be followed. Only the operator knows that a copy was meant, and says so by restoring a backup into a new pool.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Ignore a move if the old disk answers and has been written since | The reported original was stopped while the clone was made, so its disks had no later writes. And after a real move, a worker that has not heard of it may write to the old disk. |
| Read no directory from a disk that the other members do not name | After a real move, restarted old disks would then serve old values. A clone can also tell a member that both pools name. |
| The standing order admits no empty node after a move | Real pools would stop healing, and the member that both name remains. |
| Give errors while one old disk answers | One forgotten service would stop a pool that tolerates an old disk. |
| Give errors while two old disks answer | Chosen (C19). Two is the fewest that can be a partition's quorum, and so have writes of their own. |

The error counts as unreachability, since a refusal would advise `repair` or `accept-loss`. It closes the links for the directory too, so that the worker changes nothing in either pool.

It has two costs. After real moves, two restarted old directories stop the workers that still know those addresses, until one of the two is stopped. And if the old machines are off, a worker's new links wait 1 s, once.

## What remains

A worker still follows a clone if fewer than two of the old disks answer within 1 s. It forgets an address that has failed once. If it started while they were down, it serves the clone's values until it finds them.
Pools of one copy are not covered. The simulator records no moves, so it has no sabotage for this rule.

## Tests

`a_running_worker_does_not_follow_the_moves_of_a_clone` reads the clone's bytes without the rule.
`a_clone_that_takes_an_empty_node_of_the_original_does_not_take_its_compute_nodes` is the reported case, and ends by reading all of the original's keys.
`after_real_moves_one_old_disk_does_no_harm_and_two_stop_a_worker_only_while_they_run` guards real moves.

The first guess at recovery was only to stop the shared node. That left 750 keys of 1,000 unavailable, in a pool whose other three nodes had all restarted. Emptying it and running `repair` brought all of them back.
