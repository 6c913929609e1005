# Links that flap

Release 0.2.0 broke promise 4 while links flapped, and [while the network was split](split-networks.md). [docs/control-plane.md](../docs/control-plane.md#links-that-stall) has the rules
that replaced its behaviour.

## Flapping links

The audit saw [waits of 5.1 and 5.2 s](outside-check.md#two-waits-of-over-5-s) in 7 s of flapping. In spells of 30 s the waits came
again and again, and reached 6.25 s. The simulator had never flapped a link, and its cuts delivered everything the moment that they
healed. Its new recipe also resends as TCP does, after pauses that double.

The guess was that each return of the link reset the verdict. That is one of four causes, found by reading the code:

- A complaint had to last 0.7 s, and any one answer withdrew it.
- The test asked the lease's connection, and accepted an answer on any. Each connection backs off by itself, so the one that carried
  appends could be silent for seconds while leases were renewed and reads answered.
- A node that came back was given partitions at once.
- A planner resigned only after 0.7 s with no answer, so one that flapped stayed.

| Option | Simulator, 1,000 seeds | Real processes, 8 spells of 30 s |
|---|---|---|
| No stall levels | 18 fail (5973526 without `measure_stalls`) | 6.25 s (0.2.0) |
| **Add up each connection's silence, and compare with the planner's** | **None fails; longest wait 2.69 s** (083bfde) | **1.46 s** (083bfde's first draft), **1.85 s** (5973526) |

Not built:

| Option | Why not |
|---|---|
| Keep a complaint up for some seconds | After a memory node's outage every worker would be complaining of one that answers. A planner of 0.2.0 would take over from them all. |
| Judge an owner by its commits | A slow disk or a full queue would then cause takeovers. A test read waits for neither. |
| Reconnect a silent connection early | A lost SYN is resent after 1 s, and each reconnection leaves appends to be settled. The partitions would stay on a bad link. |

The price: one stall of about 0.8 s at one node now causes a takeover, where it took about 1.4 s. Stalls at more than half of the
nodes cause none, so that case is as it was. With 15% loss at three nodes of four, the audit still waited 7.4 s.

Two drafts failed in the simulator, both by resigning too readily:

- A new planner compared its level with the last reports of nodes that were dead, and resigned before it could count their silence.
  So did the next, every 25 ms. Only fresh reports count now, and only after 0.7 s in office.
- A level that was only fading made a healthy planner resign (seed 600200713, 5.14 s). Reports now say when the last stall was.
