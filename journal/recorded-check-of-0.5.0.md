# An independent check of recorded requests, before release 0.5.0

A model that wrote none of the product ran it on 673f9e95, and on each change after that. It aimed at what [the last check](recorded-check-of-briefings.md) had left out:
wrong clocks, one copy, zones, buckets, a delayed standby, users, and machines that are paused with their clocks stopped. **Only the last of those gave wrong answers,** in five ways.
On [the release's build](#on-the-release), every answer was right, and one load of fourteen failed because a tool exited.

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

## On the release

The build was 61f27a33, installed from git, which has the last change of the product. Five loads ran at once for six minutes, on 16 cores that CI shared, with data on disk.
An event is the start or end of a fault. A wait of – was under 2 s.

| Load | Seed | Requests | Unknown | Events | Longest wait | Result |
|---|---|---|---|---|---|---|
| `storm`, with TLS and a gateway | 203 | 1,769,171 | 5,927 | 290 | 2.0 s | Right |
| `storm cross=1` | 207 | 431,349 | 3,060 | 465 | 4.0 s | Right, with 687 writes abandoned |
| `woken` | 206 | 317,829 | 4,188 | 906 | 3.8 s | Right, with 1,581 abandoned |
| `handovers`, with two gateways | 213 | 544,394 | 2,717 | 320 | 3.3 s | Right, with 1,528 handovers and 4,211 batches bridged |
| `stutters`, with old and empty disks among its faults | 214 | 212,073 | 386 | 239 | – | Right, with 4,295 bridged |
| `zones` | 201 | 1,972,767 | 14,668 | 135 | – | Right, with 4,505 bridged |
| `storm` with relays, which changed 23 times; 38 million more requests for the hot key | 204 | 132,967 | 115 | 116 | 2.7 s | Right |
| `wrong_clock` | 205 | 373,262 | 451 | 189 | – | Right |
| `storm copies=1`, with only compute nodes failing | 202 | 905,986 | 1,002 | 96 | – | Right |
| All nine | | 6,659,798 | 32,514 | 2,756 | 4.0 s | Every group had a valid order |

| Other load | Result |
|---|---|
| `rolling`, from 513b6629, back and up again | 781,329 audited answers and 640,971 through gateways, with 9 faults. The longest wait was 1.7 s. Right. |
| `feeds --bucket`, seed 209 | 10,315 steps through 17 faults and a gap. 4,693 were compared in the feed, with 1,399 reads of the standby. Right. |
| `rewinds`, seed 212 | 79,242 steps through 10 faults, and 20 rewinds. Right. |
| `torn_cluster` | 135 cuts and 15 backups. Right. |
| `delays`, seed 211 | **Failed:** one `tenure standby` exited 1 soon after its start ([B755](bugs/B755-standby-exits-at-its-start.md)). Two shorter runs, made to get its log, did not show that. They had 20,201 steps and 28 faults. |

## Before the last change

Two or three loads shared five cores of a busy machine, with data on disk.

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

## The release itself

`cargo install --locked --git` built 61f27a33 from a git URL, and that build ran the last check above. The pools and backups of 513b6629, with one copy and with two, are now fixtures that CI opens and migrates.
The fixtures of 0.5.0 were written by a build from just before it, with the same formats. Neither has a write that is only in a side log.

The outside scripts of B521 to B529 passed once each. With their controls, B521 to B528 passed, and B529's failed once in 22 ([B810](bugs/B810-roomy-pool-says-it-is-full.md)).
B529's own pass is weak: the pool took one more write after it had refused one.
