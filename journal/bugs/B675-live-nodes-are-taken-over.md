# B675: on rented machines, live nodes are taken over

**Open. A fix works in the simulator, and its gain on such machines is not shown.** Found by [the rehearsal](../rehearsal.md). No answer was wrong.

**How it shows.** Nodes that no fault had touched were found silent, and lost partitions to takeovers: 340 while the load doubled, 497 in a steady spell without a zone, and 98 after the shrink.
At 70% of that load there were 39 without the zone, and 600 as it returned. The first and last had waits of 1.7 and 2.3 s. Two saturated runs of 15 s had 114 and 245.

**Cause.** An heir allows for its own late beats, and an owner asked for more time only if its thread ran late. Nobody allowed for the owner's packets.
In the simulator, the deposed owners' beats stood still for 150 to 200 ms and then went on, and they had asked for no grace.
[At full size](../second-run-at-full-size.md), nearly every victim's host withheld half its cores. No core stopped for 100 ms, and packets came 100 to 330 ms late, but were hardly ever lost.

**The fix (M47).** An owner times the reads that go with its beats, since those wait for no disk. If most members' reads have been late, it asks for twice the delay, less a beat, up to 300 ms. That fades in 30 s.
Reads under 20 ms add nothing. In the simulator a frozen owner was replaced in 160 to 220 ms on a quiet network, and in 460 to 480 after hold-ups. A kill waits for no grace.

| Form | Evenings with such takeovers | Seeds of `lossy` that missed the 5 s |
|---|---|---|
| No grace | 4 of 8, with 2 to 20 each | Not run again |
| Grace for any hold-up | 0 of 16, of which 8 had another change | **5 of 56** |
| **None until 1.5 s after a read of 200 ms** | 0 of 10 | 0 of 124 |

The evening is `tenure-sim evening --weight 10 --load 10 --hot-rate 48000 --patience-ms 2000`.
**The first form was wrong.** A lost packet looks like a hold-up of 200 ms, and that hold-up is what replaces an owner with lossy links. With grace it kept its keys, and served them too slowly.

**At full size,** one outage ran without the fix and one with it, and with other fixes. Live nodes were found silent 37 and 13 times, and lost 1,271 and 832 partitions so.
But the machines were calmer the second time, by about as much: packets were 150 ms late 421 and 167 times. Another 679 and 394 takeovers were of marked or named seats, which M47 does not touch.
A third outage, with the fix and half the rate, had 20 such spells and 1,229 takeovers. [The table](../second-run-at-full-size.md#why-live-nodes-are-taken-over) has all three.

**What is left.** We did not trace the 13. The worst machines may have reads of 200 ms so often that they seldom get grace, and a machine's first hold-up gets none.

| Not built | What it would gain | What it needs |
|---|---|---|
| Tell loss from delay by whether all members' reads are late at once | Grace for the worst machines | Reads that are compared tick by tick. Heavy loss often strikes most links at once too. |
| Give grace, and let an owner that serves too slowly hand over (M4) | Nobody is deposed for delay | Handovers that work over lossy links within the 5 s |
| An heir takes a few partitions at a time, and stops if the beats go on | A mistake would cost a few, and not hundreds | A true takeover must not be slower for it |

**Tests.** `an_owner_whose_packets_are_often_held_up_keeps_its_partitions_until_it_freezes`, those of `control/hold_ups.rs`, and the recipe `lossy`.
