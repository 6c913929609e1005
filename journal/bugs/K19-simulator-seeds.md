# K19: seeds of the simulator that failed, or never ended

Each was replayed on its own commit. Two were bugs of the product, which had been fixed since. Three were faults of the simulator.

| Seed | Showed as | Cause | Now |
|---|---|---|---|
| 65800236 at `983c42a` | A new disk's seats stayed empty | [B65](B65-replacement-unheard.md) | Fixed there |
| 30328 of `contest` at `d4abc55` | A memory node that had been declared lost was still a member after `repair` | The command paused once the change was decided. Every update of a directory then failed, and it reported success. | Since `a5e6951` it succeeds only if a directory has the change. The drill `unpublished-declaration` catches the sabotage `C13.unpublished`, which is the old rule. |
| 64800654 at `983c42a` | Writes waited 2 s for a dead memory node | `nodes-in-turn` gave one node an old disk, and killed the next with no repair. The owner had found a copy missing, and its cycles stopped when the next node died. Without the old disk the seed passes. | Not fixed. The order of faults was changed to avoid it, and has been restored: see below. |
| 65800557 at `983c42a` | An orphan was swept after 69 s, where 60 were allowed | Away from its usual members an owner reads 32 headers a second, of each member in turn. A lap of 521 segments on four members takes 68 s. No time is promised. | The limit was raised, and has been restored to 60 s. The member whose turn it is now gets 32 headers for each member, up to 128, so that lap takes 20 s. |
| 65601013 at `983c42a` | A run from 65600000 never ended | The simulation had ended. The search for an order needed an unanswered write at one place, and so tried dozens of them at every wrong turn. | It first tries them only where there is no order without. With that change on that commit, the seed passes in under a second. |

The last was found by running one seed to a process, with a limit on its time. `run` now names a seed that has taken a minute. No small history was found that shows the slow search, so that change has no test of its own.

## Seed 64800654 has not been found again

With the first order restored, 306 seeds of `nodes-in-turn` passed. So did 129 in which the node with the old disk failed first, and every fault was a kill. Nothing was changed for it, so the fault is probably still there.

From the code, a cycle fails if an index page, or an overwritten record whose key it must read, has lost one copy to the old disk and has the other on the dead node. Puts then wait once the tail is six times its usual length.
Rewriting the index as soon as a check finds it short of a copy would cover the first case, and copies no values. The second needs a cycle that can leave a hash unresolved. Neither was built without a seed to show it.
