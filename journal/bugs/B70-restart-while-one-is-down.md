# B70 (K15): with one memory node down, restarting a second stopped keys

**Found by** killing one of three memory nodes and restarting another, on real processes.

**Cause.** A restarted seat was trusted again only while both others were held (C4), since its disk may be an old one. Let A be down, B restarted and C untouched. An heir may have taken A and B without reaching C,
and B may have gone back to a snapshot from just before. Nothing on B or C shows that.

**Fix (C14).** While A is down, the owner **suspends** its seat in the root. Then every takeover must touch both B and C, and roots count only on both, so whichever of them is trusted can vouch for the other. That serves an heir too,
so the owner may fail together with B. The owner also ends a run that has a copy on A, which an heir could not settle from B alone.

A suspension is first *tentative*, which binds heirs, and is made *firm*, which lets a seat vouch, once both have it. It is lifted by the same two steps, and before a restarted A is trusted.
It is void if B or C is declared lost, and is lifted before any seat moves. It takes three unused bits of the root.

**When to suspend.** Safety never depends on it, but there is a trade. If A was only paused or cut off, and comes back after C has failed too, A and B would have served, and under a suspension they wait for C.

| A is suspended | B restarts, and A stays down | C fails, and A returns in its old boot |
|---|---|---|
| never | keys wait for A | served |
| as soon as it is missed | served | keys wait for C, even after a short pause of A |
| **when other owners miss it too: at once if its port is closed or its disk refused, and otherwise after 30 s** | served, once A is suspended | served, unless A was silent for 30 s |

A node whose process has ended comes back untrusted, so suspending it gives up nothing. The same goes for a dead machine, but only time hints at that.

**A regression, found by a fault test of the first version (B150).** A firewall rejected one compute node's connections to A, so that node suspended it at once. Then B died, and its partitions stopped, though every other node reached A and C.
An owner that is cut off already marks its root's check as unfinished. So a worker now reads the roots of up to 32 partitions with a seat on A, and suspends nothing while another owner's is finished.
One look was not enough: the script still failed in one run of two, most likely because checks are also unfinished just after a partition's first writes. Now they must stay so for 0.6 s.
If all the owners of A's seats are cut off from it, as a lone compute node can be, they still take it for stopped. The drill is `missed-by-one`.

**Still waits**, as before, until A returns or is declared lost:

- B restarts before the suspension is firm. That is one to two seconds after A's port closes, or about 40 s after it falls silent (the 30 s count from the first failed reconnection), or a proxy in front of it begins to drop connections. It takes an owner that is running.
- B and C restart together. Letting them vouch for each other would be safe with one old disk, but would serve two old disks that A knows to be old.

**Cost.** Each partition with a seat on a node that stops writes four more roots. The trade above is the only loss of availability.

**Tests.** `two_memory_nodes_restart_in_turn_while_the_third_is_down`, on real processes under the audit's load. The model suspends any seat at any time, with an old disk from any moment, and breaks under each of five flaws.
The drills are `restart-beside-the-dead`, `wrongly-suspended` and `lifted-in-part`, with five sabotages. `restart_while_one_is_down --silent` shows what is left.

The model was also checked once at larger sizes. It has no lost seats and no moves; those have only the simulator.

| Owners | Begins | Steps of suspension | Restarts | Million states |
|---|---|---|---|---|
| 2 | with none | 4 | 1 | 41 |
| 2 | with none | 2 | 2 | 33 |
| 2 | firm | 3 | 2 | 55 |
| 3 | firm | 2 | 1 | 71 |
| 3 | firm | 0 | 2 | 9 |

Three owners that begin with none and take two steps did not finish in six minutes. A build that suspended any seat that lagged passed 882 seeds of `contest` and 400 of `rollbacks`.

**Earlier ideas that were unsafe.** Comparing counts of mutations: the old owner sees on B all that it ever saw there. Having B prove that its boot continues the last: a snapshot of a disk is what a crash would have left.
Trusting a closed port as proof that A's boot has ended: a firewall can close it.
