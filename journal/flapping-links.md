# Links that flap, and networks that split

Release 0.2.0 broke promise 4 in two known ways. [docs/control-plane.md](../docs/control-plane.md#links-that-stall) has the rules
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

## Split keepers

The benchmark's client waited 10.6 s in a split of 8 s, and was suspected of keeping one side's map. It does not: it has a reply
time-out, and asks the nodes in turn. Each side's map is wrong for the other side's homes, so no map is right, and a request sent to the
wrong side was held there for seconds. The simulator's client, which follows the documented rule, also failed. So the nodes were
changed, and the benchmark was not.

| | Simulator | 4 real splits of 8 s: audit | The benchmark |
|---|---|---|---|
| Hold the request | 37 of 200 seeds fail (5973526 without `measure_stalls`) | 4.12 s (0.2.0) | Over 10 s; 8 requests failed |
| **Redirect it to a node that fell silent with the home** | **0 of 400** | **2.15 s** | **2.57 s** |

An earlier count of 54 in 120, which a commit message quotes, was made with the draft that resigned too readily.

Forwarding was not built: in a true split the compute nodes cannot reach each other either.

What went wrong on the way:

- **Only the thread that had links to the home redirected.** A node's threads now share what they know.
- **A dead machine looks like a split.** With a memory node and a compute node on it, clients were sent to the dead node without end, and
  never saw the cause. Hence the rule about the home's own host, and the error for one request in three.
- **Both sides may reach a home.** They then took its partitions from each other every 0.3 s, and 6 of 240 seeds failed. With the side
  that lacks memory node 0 giving way, 2 of 1,000 failed. In both, the shared home was an outpost, through which the sides
  hear each other in part. **That is not fixed.** The recipe `shared-home` has no outposts, and passed 400 seeds of 400. With
  `experiments/shared-outpost.patch`, 5 of 400 from seed 600710000 fail.
- **Giving way outlived its cause.** A node whose cut from the whole pool had just healed refused takeovers for 2.5 s, and one recovery
  took 4.62 s. It now stops when memory node 0 answers.
- **Claims for space take turns on a worker.** In seed 600100131, puts to a reachable home waited over 5 s for their turn. By the code, a
  put to a silent home keeps its turn through each time-out, so a put now needs its lease before it claims. No test shows that this was
  needed: 800 other seeds pass without it.

## Still open

One real split of eight kept three clients waiting up to 14.9 s, all for one old hash tag, in a pool whose homes were full. The owner
served that partition's other keys throughout, and this tag once the split healed. Its records had probably spilled to a memory node
on the other side, which no owner could mend. The disks were not kept, so that is not proved.
