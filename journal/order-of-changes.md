# One order for changes of members

Each directory entry is merged by itself, greatest first. So nothing stopped two commands that were each safe alone (B6, B7), or one that had read an old disk (B9).

| Option | Verdict |
|---|---|
| A CAS on the first keeper | It may be the lost or the old one. Kept for one copy, where neither can be. |
| A lock with a time limit | A paused command would publish after its time. |
| Restamp the directory as a fence | An entry that reached one member still spreads. |
| One register of Paxos | Chosen. The others were rejected on paper. |

The register, the **ballot**, lies in the notes, which a pool of two copies does not use. The voters are the first members in use, as many as the ring has. Added members do
not vote, so that losing several that hold nothing blocks nothing. Two quorums share two voters, for one may have an old disk; a ring of three must do with one.

A check may read the whole pool, so it runs between two turns, and counts only if the directory is the same at the second.

A command that is killed between deciding and publishing leaves a change that the next one publishes, however much later.

Two commands stay outside. `accept-loss` must work with no quorum left. `move-memory` must work when most voters have moved, and cannot undo a departure, since an entry's
stage outranks its revision.
