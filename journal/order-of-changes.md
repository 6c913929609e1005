# One order for changes of members

Each directory entry is merged by itself, greatest first. So nothing stopped two commands that were each safe alone (B6, B7), or one that had read an old disk (B9).

| Option | Verdict |
|---|---|
| A CAS on the first keeper | It may be the lost or the old one. Kept for one copy, where neither can be. |
| A lock with a time limit | A paused command would publish after its time. |
| Restamp the directory as a fence | An entry that reached one member still spreads. |
| One register of Paxos | Chosen. The others were rejected on paper. |

The register, the **ballot**, lies in the notes, which a pool of two copies does not use. A quorum is two of the first partition's seats, which are on different hosts.
Every other member in reach takes part too, so an old disk hides a change only if all that know of it are down. Workers that hear fewer than two keepers read another member's directory.

The first version wanted over half of the ring, and a keeper. A test on real processes lost one host that ran two nodes of four, and no command could repair the pool.
Now `a_zone_that_had_every_keeper_is_given_up_and_running_workers_hear_of_it` covers that.

A check may read the whole pool, so it runs between two turns, and counts only if the directory is the same at the second.

A command that is killed between deciding and publishing leaves a change that nothing shows. The first version had the next command publish it, however much later.
A test on real processes showed that this gave up a live disk, just when another had died. Now it is revoked if the disk that it concerns answers: the entry gets a new stamp on every member in reach,
and a command first publishes only over the stamps that it read before its decision. The drill is `stale-declaration`, with the sabotage `C13.stale`.

Two gaps remain. If that disk is down at the next change, the old one is finished without a new check. And a revocation cannot reach a member that is down, which may be the only one to have got the entry.

Two commands stay outside. `accept-loss` must work with no quorum left. `move-memory` must work when most voters have moved, and cannot undo a departure, since an entry's
stage outranks its revision.
