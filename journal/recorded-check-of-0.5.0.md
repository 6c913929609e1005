# An independent check of recorded requests, before release 0.5.0

A model that wrote none of the product ran it on 673f9e95, and on each change after that. It aimed at what [the last check](recorded-check-of-briefings.md) had left out:
wrong clocks, one copy, zones, buckets, a delayed standby, users, and machines that are paused with their clocks stopped. **Only the last of those broke a promise,** in five ways.

## Finds

| Bug | What | Found by |
|---|---|---|
| [B750](bugs/B750-woken-front-meets-new-owner.md) | A woken front sent a write that was given up to an owner that had never heard it fall silent. That undid an acknowledged `SET`. | The new load `woken`: 3 of 737 abandoned writes |
| [B751](bugs/B751-woken-owner-swaps-writes.md) | So did a woken owner, with nothing forwarded. The first fix missed a memory node on the same machine. | Asking what else rests on the same excuse |
| [B752](bugs/B752-woken-owner-misdates-writes.md) | A rewind into such a pause kept later writes | Asking what else reads that clock |
| [B753](bugs/B753-straddling-poll-hides-pause.md) | A stalled memory node hid the pause | `woken` again, after B750's fix: 1 of 993 |
| [B754](bugs/B754-woken-node-tells-its-gateway.md) | So did a node on the gateway's own machine | Asking whose clock a gateway believes |

B750 and B751 show on 513b6629 too. All five scripts are right after their fixes, and the four guards passed 21 runs each on busy cores. What is left:

- With the whole pool on the paused machine, B751 still shows. That is now [an assumption](../docs/promises.md#assumptions).
- B752 remains, by the code, if the keys move before the archiver has read them.
- By the code, a node has nothing to compare with if it is paused between opening its ports and its first reading of another clock. That was not tried.

Two smaller things came of wrong clocks, and the design allows both.

- After a cut, an owner heard only the one memory node whose clock was 0.7 s slow, and kept a key for at least 0.35 s too long. The assumption now says that only clocks which are heard can outvote.
- With one machine's clock stepped, a rewind missed writes that had been answered up to 2.8 ms before its second, in 6 of 640 comparisons. The cluster's time is only that exact. An earlier run had stopped at such a miss, without measuring it.

## What is promised, and what checks it

| Promise | Checked by |
|---|---|
| An acknowledged write survives compute crashes, restarts of memory nodes, one old or empty disk, and the loss of a zone | Every `storm`, which ends by reading each key and with `tenure check`; `zones` |
| It survives a loss of power | `torn_verbs`, `torn_cluster` |
| Each key is linearizable; transactions and scripts are atomic; `WATCH` misses nothing; a refusal changed nothing; a connection keeps its order | Every `storm` |
| Keys wait at most 5 s | Every `storm`'s probe, which reports waits of over 2 s |
| A gateway applies each write once. A write that was given up undoes no later one. Pausing is harmless. | `storm cross=1`, `woken` |
| One wrong clock is outvoted | `wrong_clock` |
| In a pool of one copy, keys get errors while their memory node is down, and no wrong answer | `storm copies=1`, `feeds --one-copy` |
| A rewind gives the chosen second. The feed has every state, and tells of gaps. A standby is whole, and never goes back. | `rewinds`, `feeds`, also `--bucket` |
| A delayed standby takes no write early. A promotion has every write before the time that it prints. | `delays` |
| A user reaches only its keys and databases | A script that sent ten forms of `TENURE.*` commands as eight users, at three entrances, also in transactions and scripts |
| A fleet upgrades from 513b6629 and goes back, under load | `rolling` |

A client's record cannot show that no value is copied, that other keys are unaffected, or that a client's memory is bounded. Full disks, and Google's and Azure's stores, were not exercised.

## Before the last change

Two or three loads shared five cores of a busy machine, with data on disk. An event is the start or end of a fault. A wait of – was under 2 s.

| Build | Load | Seed | Requests | Unknown | Events | Longest wait | Result |
|---|---|---|---|---|---|---|---|
| 673f9e95 | `woken` | 101 | 67,266 | 1,922 | 372 | 2.3 s | **B750** |
| | `zones`, six machines of each kind | 102 | 719,001 | 14,487 | 109 | 3.4 s | Right |
| | `zones`, three, with `members=2` | 112 | 1,870,850 | 7,082 | 99 | – | Right |
| | `wrong_clock`, of a compute node | 107 | 924,705 | 1,737 | 243 | 4.2 s | Right |
| | The same, of a gateway | 110 | 769,945 | 11,188 | 166 | 3.7 s | Right |
| | The same, of a memory node | 109 | 403,723 | 3,442 | 218 | – | One key expired late, as above |
| | `storm copies=1`, with only compute nodes failing | 113 | 195,288 | 235 | 114 | – | Right |
| | The same, with memory nodes failing all the time | 105 | 28,005 | 694 | 122 | 12.2 s | Right. No time is promised. |
| | `handovers copies=1`, likewise | 111 | 33,007 | 743 | 210 | 12.0 s | Right, but it fails for want of bridges |
| B750's first fix, dev | `woken` | 101 | 186,415 | 3,618 | 632 | 2.2 s | Right, with 900 abandoned |
| Its second, dev | `woken`, with longer pauses | 114 | 201,725 | 3,137 | 662 | 2.6 s | **B753** |
| B754's fix, dev | The same | 114 | 280,862 | 4,605 | 833 | 3.5 s | Right, with 1,391 abandoned |
| | With pauses of 5 s | 120 | 420,612 | 2,946 | 631 | 2.2 s | Right, with 1,169 abandoned |
| M46 and M47 | `storm` with relays; 4.4 million more requests for the hot key | 115 | 19,699 | 146 | 67 | 2.9 s | Right |
| | `storm`, with bad links | 116 | 221,672 | 26,066 | 143 | **5.2 s** | Right. The owner was losing 30% of its packets (K13). |
| | `zones` | 118 | 645,605 | 4,939 | 129 | 2.0 s | Right |
| | `stutters`, with freezes of up to 7 s | 119 | 168,815 | 2,062 | 162 | 2.8 s | Right, but it fails for want of bridges. Its seed chose 256 segments a node. |

| Other load | Result |
|---|---|
| `feeds`: with a bucket that fails, with one copy, and with H22 and H23 | 30,954 steps through 51 faults and three gaps. 12,879 were compared in the feed, with 4,689 reads of the standby. Right. |
| `delays`, five runs | 76,720 steps and 26,339 reads of the standby, through 97 faults. Promotions with delays of 0, 6 and 12 s were 1.5 to 2.5 s behind those. Right. |
| `rewinds`, with a stepped clock, twice | 78 rewinds, and two seconds refused as gaps. Right to within 2.8 ms. |
| Users | Every effect was within its user's rights. `archive` and `costs` refuse users who lack keys, and say so. |
| Overwrites in a pool that is 80% full, with an archiver that runs and then freezes | No `OOM`, and no wait over 0.6 s, before and after H22 |
| 31 scripts of late writes and paused processes, after B750's fix | None showed |

### The groups that were never read

Seed 35 of `handovers` had 16 groups with no valid order, of which the load printed only ten. Its record was not kept, so those six cannot be read. The load now prints a hundred, and its model knows the limit on a value.

| Model | Requests | Groups with no order |
|---|---|---|
| Any value over the limit is an error | 610,741 | 3 of 3,761. Two had a conditional write of such a value, whose condition failed first. The third stopped at a failed `MSETNX` too, whose second value was not printed, and has an order if that reply is allowed. |
| The condition comes first | 566,097 | 0 of 4,139 |
