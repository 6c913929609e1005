# K19: seeds of the simulator that failed, or never ended

Each was replayed on its own commit. Two were bugs of the product, which had been fixed since. Three were faults of the simulator.

| Seed | Showed as | Cause | Now |
|---|---|---|---|
| 65800236 at `983c42a` | A new disk's seats stayed empty | [B65](B65-replacement-unheard.md) | Fixed there |
| 30328 of `contest` at `d4abc55` | A memory node that had been declared lost was still a member after `repair` | The command paused once the change was decided. Every update of a directory then failed, and it reported success. | Since `a5e6951` it succeeds only if a directory has the change. The drill `unpublished-declaration` catches the sabotage `C13.unpublished`, which is the old rule. |
| 64800654 at `983c42a` | Writes waited 2 s for a dead memory node | `nodes-in-turn` gave one node an old disk, and killed the next with no repair. The owner had found a copy missing, and its cycles stopped when the next node died. Without the old disk the seed passes. | The order of faults was changed to avoid it, and has been restored. Fixed but for one case: see below. |
| 65800557 at `983c42a` | An orphan was swept after 69 s, where 60 were allowed | Away from its usual members an owner reads 32 headers a second, of each member in turn. A lap of 521 segments on four members takes 68 s. No time is promised. | The limit was raised, and has been restored to 60 s. The member whose turn it is now gets 32 headers for each member, up to 128, so that lap takes 20 s. |
| 65601013 at `983c42a` | A run from 65600000 never ended | The simulation had ended. The search for an order needed an unanswered write at one place, and so tried dozens of them at every wrong turn. | It first tries them only where there is no order without. With that change on that commit, the seed passes in under a second. |

The last was found by running one seed to a process, with a limit on its time. `run` now names a seed that has taken a minute. No small history was found that shows the slow search, so that change has no test of its own.

## Seed 64800654

With the first order restored, 306 seeds of `nodes-in-turn` passed. So did 129 in which the node with the old disk failed first, and every fault was a kill. Their partitions are busy, and so
replace their indexes within the three seconds between faults. The drill `old-disk-then-loss` leaves a partition idle, and showed three ways to fail once the other copy is down.

| The old disk lacks | Then | Now |
|---|---|---|
| Part of the checkpoint | No cycle ends, and no heir can take the partition | A cycle is due as soon as the owner finds that. It copies no values. Sabotage `C13.index` |
| Part of the log | No heir can take the partition | The same. Sabotage `C13.log` |
| A record, whose hash a later put has | No cycle ends, so the partition's puts wait once its log is six times its usual length | **Not fixed** |

In the last case the only copy of the record's key is out of reach, and the cycle must know whether the put replaced it.

| Option | Why not |
|---|---|
| Take equal hashes for equal keys | It loses a key when they are not. With six bits of hash, 2 seeds of 100 met just that. |
| Keep both entries | A checkpoint has no order and no tombstones, so the old value would return after a delete. An index of several levels could do it. |
| Let the log grow | It does, up to what an heir can read in time. |
| Read before each put while a copy is short | That put is then refused at once, where now it is saved, and an heir's inherited log has the same doubt. |
| Copy the records when the disk is found old | That is `repair`, or a standing order for it. Promise 3 forbids doing it unasked. |

It takes two faults at once, since an old disk is one until it is repaired, and `status` says meanwhile that no node is safe to stop.
