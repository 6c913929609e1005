# An independent check of recorded requests, at 1372c49e

By a model that wrote none of the changes since 513b6629, but for the two fixes below. One machine, four busy cores, real processes, two copies on disk.
The build was 8e39d556 with those two fixes, optimised and with assertions. It lacked 2b60f2eb and 7991c531.

| Load | Answers | Faults | Wrong |
|---|---|---|---|
| `storm cross=1`, 180 s, seed 449026884 | 627,281, in 7,947 groups that all had a valid order. 6,926 writes had no outcome, and 1,842 were abandoned and overwritten. | 860 events: kills and freezes of nodes and gateways, and freezes of memory nodes | 0 |
| The same with TLS and every fault, seed 127376210 | 493,292, in 4,908 groups. 3,240 and 1,096. | 463 events, drawn also from leaves, cuts, and old or empty disks | 0 |
| `messages` | 9,090 pushes, 42,206 messages published, 122,541 heard | 19 | 0 |
| `impatience` | 201,399, and 1,053 given up | 38 | 0 |
| `gateways` | 318,372, and the audit's 136,559 | 17 | 0 |
| `rolling`, from 513b6629, back, and up again | 938,392, and the audit's 511,786 | 9, and 18 planned restarts | 0 |
| `waits` | 1,800 abandoned writes: 1,170 never ran, and 630 ran before the later one | 45 freezes | 0 |
| `waits node front --tls` | 900: 823 and 77 | 30 freezes | 0 |

A storm's events are the starts and ends of faults, so its faults are under half as many. No partition waited over 2 s in either storm, and the audit's longest wait was 1.6 s.

## Again, with the door

This build was a53fe75e with the front of d2584656. It also had early drafts of sliced cycles and of the verdict on free space, so it is no commit of the project.

| Load | Answers | Faults | Wrong |
|---|---|---|---|
| `storm cross=1`, TLS and every fault, large values, 110 s, seed 814479624 | 301,494, in 4,672 groups. 2,231 had no outcome, and 695 were abandoned. | 267 events | 0 |
| `storm gateways=2`, 110 s, seed 519143714 | 2,082,828, in 3,706 groups. The longest wait was 2.0 s. | 297 events | 0 |
| `impatience` | 166,129, and 1,112 given up | 38 | 0 |
| `gateways` | 330,324, and the audit's 132,571 | 16 | 0 |
| `waits node front` | 900: 822 never ran, and 78 ran in time | 30 freezes | 0 |

The scripts of B560 and B561 passed too. Whether the door ever narrowed in these runs was not recorded.

## Again, at 0ff74cea

These four ran at once, on the same four cores.

| Load | Answers | Faults | Wrong |
|---|---|---|---|
| `storm cross=1`, 100 s, seed 968799792 | 285,696, with 679 writes abandoned. The longest wait was 3.4 s. | 456 events | 0 |
| The same with TLS and every fault, seed 903157401 | 363,634, 547 and 2.2 s | 253 events | 0 |
| `messages` | 6,131 pushes, 20,611 messages published, 60,667 heard | 23 | 0 |
| `gateways` | 157,412, and the audit's 89,655 | 21 | 0 |

## Trying to break the rule for given-up writes

- **A late write,** [B560](bugs/B560-hasty-write-lands-late.md): 5 keys of 5 went back, with a time-out of 50 ms. Fixed, but for a front's own short stall. The loads missed it because none gives up in under 100 ms behind a slow command.
- **Live clients refused,** [B561](bugs/B561-waiting-loaders-are-refused.md): all 30,000 writes of six loaders, with no fault. Fixed. No load sends that much.
- **A steady sender waits longer.** After a silence, one that sends over 11 MB a second seldom lets the search catch up, so by the code it can wait until 32 MiB have come, or 3 s.
  At 14 MB a second, one run's longest wait was 0.26 s, and 0.06 s on 513b6629. After a pause of 0.2 s it was 1.2 s on both. Not changed.

**Not exercised:** wrong clocks, relays but for three changes in one storm, full pools, one copy, power cuts, memory nodes that join or leave, Unix sockets, and real networks.

## At 7efdb31b

By a second model, which wrote none of the code. The build was CI's own, optimised and with assertions. Each load had two to four cores of one busy machine, and two copies on disk.

| Load | Answers | Faults | Wrong |
|---|---|---|---|
| `storm cross=1`, 180 s, seed 559314404 | 569,928, in 6,950 groups. 6,167 had no outcome, and 1,773 were abandoned. The longest wait was 4.6 s. | 851 events | 0 |
| The same with TLS and every fault, seed 627921916 | 512,299, in 5,507 groups. 3,870 and 1,840. The longest wait was 3.6 s. | 466 events | 0 |
| `rolling`, from 513b6629, back, and up again | 654,423, and the audit's 580,824 | 9, and 18 planned restarts | 0 |
| Two readers of one partition's `TENURE.CHANGES`, 70 s | 403,136 writes and 50,392 reads, with over 250 checkpoints | 11: joins, the owner's kills, leaves and freezes, and kills of a memory node, once with the owner | 0 |
| Patient pipelines of `INCR` at a door that narrowed in pulses, 40 s | 534,301, all in order. The door dropped 10,707 other connections. | None | 0 |
| **Hasty clients beside them** | See below | None | **Late writes** |

The prompt reader got every write, with no gap. The other paused for up to 3 s, and was told of 4 gaps, which covered all 43,808 writes that it lacked.
For both, no key went back, no `MSET` was torn, each known second lay between a write's sending and its answer, and the copy equalled the store at the end.

### Open: under overload, a forwarded write can land late

Two processes flood a node's any-key port with pipelines of 2,000 `GET`s, and close each after 250 ms. Another client sends it 300 to 700 `GET`s and then `SET k old`, where a second node owns `k`.
It closes after 210 ms, and has `SET k new` acknowledged by the owner. Within 30 ms, `k` is `old` again.

| Build | Writes given up | Landed late |
|---|---|---|
| 7efdb31b, two runs | 1,880 | 16 |
| 513b6629, four runs | 2,428 | 7 |

**The likely cause,** from reading only: the `SET` waits unparsed, and is taken and forwarded just before the close. Its permit (`forward/sending.rs`) counts its age from that moment, so for 40 ms the owner takes it for too young to have timed out, and does not doubt it (S22).
S20 goes by the age of the pipeline, and the permit should too. No fix was tried. With a time-out of 500 ms, only 3 writes were given up, which shows nothing. Gateways were not tried.

With 4 MB of `GET`s behind the `SET` as well, 15 and 16 writes were late in 18 s, on the new build and the old. That may be the same bug, or the assumption on very long pipelines.

### From reading 1372c49e to 7efdb31b

No other way to a loss or a wrong answer was found, in the state machine, sliced and abandoned cycles, the verdict on space, the door or the cursor. Two small things were read, and not run:

- A connection that waits at the door while its replies fill its socket asks to be read ahead. But it still "takes requests", so nothing is read, and it is visited again and again until its turn.
- If the door opens and such a visit comes first, its write gets the brief search for a hang-up, and not the thorough one.
