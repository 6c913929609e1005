# B450: two members that moved to old copies halted every compute node

**Found by** independent testing of the operator's tools. [B190](B190-a-clone-displaces-its-original.md)'s fix caused it. No release had it.

**How it showed.** At the second `move-memory`, every compute node logged `this pool runs twice`, though the old disks were erased. That happened after `accept-loss`, and also if the first had been repaired long before.

**Cause.** A moved disk that lacked what a worker had seen counted as half of a clone, for the life of the process.

**Fix (D9).** That evidence ends when the pool accepts a loss, or has been whole with the disk, which its tally shows. `repair` now renews the tallies before it exits, so that the next move cannot come first.
To forget it at once would have let a clone in, one move at a time. An old disk that answers still counts for good.

**Tests.** The guards `two_copies_halt_fleet`, with and without `--in-turn`.

**Cost.** A clone that has accepted a loss is followed while its original's disks are silent. The worker then receives just what these steps send.
