# Networks that split

Clients reach both sides of a split, and each home is in reach of some compute node, so promise 4 applies. Releases 0.2.0 and
0.2.1 broke it. [docs/internals/control-plane.md](../docs/internals/control-plane.md#split-networks) has today's rules, and what still waits.

| Split | 0.2.1: seeds that fail | Now | 0.2.1: real processes | Now |
|---|---|---|---|---|
| Both sides reach an outpost | 3 of 400 from 600710000 (5 at 5973526) | None of those, and none of 2,000 fresh | Over 5 s in 6 splits of 6 | 2.2 s |
| A side has no keeper | 127 of 200 | None of 1,350 fresh | 22.4 s | 2.30 s; four ways, 2.32 s |

The seeds are of the recipes `shared-outpost` and `lone-home`. Both have become stricter since the first column was counted.
The first row ran at 3365ec5, and its slowest seed took 4.05 s. Of the 1,350, 1,000 ran before the last three changes below, and the
rest before the last one.

## Split keepers (0.2.1)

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
- **Both sides may reach a home.** They then took its partitions from each other every 0.3 s, and 6 of 240 seeds failed. So the side
  without memory node 0 gave way for 2.5 s after each loss, and 2 of 1,000 failed. That rule once outlived its cause, for a
  recovery of 4.62 s. Flags have replaced it.
- **The recipe was narrowed after it had failed.** The shared home in those two seeds was an outpost, and `shared-home` was given a
  board that needs none. The case is back, as `shared-outpost`.
- **Claims for space take turns on a worker.** In seed 600100131, puts to a reachable home waited over 5 s for their turn. By the code, a
  put to a silent home keeps its turn through each time-out, so a put now needs its lease before it claims. A unit test holds it to that, but none shows
  the wait itself: 800 other seeds pass without the change.

## A shared outpost

The three failing seeds had two causes.

- **One side never held an election** (600710006, 600710223). Its only worker heard the other side's planner at the outpost, and
  was heard there, so nobody took over that side's homes. A worker now trusts an outpost only while the planner also beats on a
  keeper that it reaches. That costs about three reads a second.
- **Elections leaked** (600710067, eight elections in 5 s). Each side adopted the other's plan at the outpost, missed its planner on
  the keepers, and elected a later one. Now a worker that meets a later election there first asks whether all keepers answer.

| Not built | Why not |
|---|---|
| Use no outpost while any keeper is out of reach | One dead keeper would put a large fleet's whole load on the other two. |
| Learn of every election from the keepers | A thousand workers would read the plan log there at each one. |

The first draft failed 4 of the 400, because the losing planner went on beating at the outposts that it tended.

## A side with no keeper

The guess was that the planless rescue fails for want of board reads, and that the lone worker loses its seat. The first is so, but
was never reached: the lone node's last plan names a live owner, so it redirected the client, and that owner sent it back. The
second is wrong. A worker learns of its eviction only from a keeper.

Its cell can be given to a joiner meanwhile, and with it the lease word. That is safe, since claiming a word revokes its last holder
and a takeover always waits. But at a home that both reach they would revoke each other without end, so a worker keeps no lease
ready on a home that it has ceded. `lone-home` starts such joiners.

The hard part is that a worker with no keeper cannot tell an owner that is cut off from one that is well: renewals are reads, and
leave no trace.

| Option | |
|---|---|
| **The planner flies a flag on each home. Where none flies, workers beat there.** | Five writes a second for each home, in a fleet of any size. The flag also settles which of two planners has a shared home. |
| Every owner always beats on its homes | Not built. A thousand workers on eight homes each would make 8,000 synced writes a second, at one beat a second. |
| Elect a planner on the home | Not built. At the heal one node's plan, with the whole fleet dead in it, could outrank the real one. |
| Take the partition, and give way if it is taken back | Not built. A node that lost only the keepers would revoke healthy owners again and again. |

What went wrong on the way:

| Draft | Evidence | Change |
|---|---|---|
| A home counted as silent by its stall level, which needs a link. Nodes without one held requests. | 13 of 200 seeds | The read of the flag is the test. It also redirects after 0.8 s instead of 1.7, before a client's second try. |
| Workers with no keeper stayed alive through a shared outpost, and planners resigned in their favour. | 1 of 2,500 mixed seeds | They leave their outposts, and their beats on a home are no news to a planner. |
| Only pools of up to 12 homes were watched whole. | 17 of 150, with the 12 set to 0 | Workers search until eight homes answer. With that set to 1, none of 150 fails. No recipe has a large pool. |
| A partition was taken only when a client asked the lone node. The simulator's client followed `MOVED`; the audit's refetches the map, and no map named that node. | 13.4 s on real processes, after 1,000 clean seeds | Every owner is watched. Half of the simulator's timed clients now behave like the audit's, and 10 of 100 seeds failed before the fix. |
| A refused disk counted as silent, so its clients were sent to dead nodes. | 2 of 2,000 mixed seeds | It counts as answering. |
| Two planners' periods were in step, and the later one lost every race for the flag. | 1 of 2,142 | It tries again at once. |
| A planner resigned in favour of workers that were already late. | 4.71 s, in one of those 2,142 | Only fresh reports count. |
| When the other side won an outpost back, a planner went on hearing its workers there. | 4.80 s, in one of 2,000 | It checks the outpost's plan with each read. That seed takes 3.53 s. |
| Any stall at a keeper made every worker link to eight homes. | With 80 workers on two cores, the test's proxy ran 3,279 to 3,807 threads, two for each link, against 2,683 to 2,985 for 0.2.1. Waits reached 19 s, against 7.6. | The search needs two signs of a split. In four runs: 2,662 to 3,132 threads, and 5.2 s at most. |
| A lane held a request for 3 s, and then the store for 2 s. | 1 of 16,000 mixed seeds | A lane holds for 1 s while the home is unreachable. |

A worker's first link to a home takes 1 s longer in a split, because S15 waits that long for the keepers' notes. The slowest seeds
that were traced spend it. Linking to every home in advance was not tried.

## The any-key port, and values across a split

An any-key client cannot be redirected. If its node reaches neither the home nor a node that serves it, that memory node is down
for it. The same holds for a value that has spilled to another side than its root. One real split of eight kept three clients
waiting up to 14.9 s for one old hash tag in a full pool, which was probably this; the disks were not kept.

Both were refused with no memory node named, until a reconnection to the home had failed. A refusal now names a member that is
awaited and has been silent for 1 s. The simulator checks that on the any-key port, where it also found that each try at an
unreachable owner restarted the wait: 66 of 160 seeds failed. Some of those were the check's own fault, as it did not allow a node
that reaches no home of its own to turn its clients away. The simulator does not check the name for a spilled value. In a
real split of a spilled pool, 12 refusals of 16,662 still named none; why was not traced.

Forwarding to the other side was not built. It helps only if the compute nodes reach each other while their memory nodes are
split, and no plan on this side says which node to forward to.

## A verdict that came late

Two seeds of `split` in 5,700 waited 4.2 and 4.4 s (1812400548 and 1820400281, on a draft of 98f96ce). In the first, a new planner took a second to link to an outpost, because
admission waits for the silent keepers. There it found a dead worker's last beat, and took that for a return from silence, which earns 1.5 s of patience.
Just before the verdict it resigned, and its successor counted again.

Now a beat that the first read of an outpost finds earns no patience, and a planner stays while any beat is late, not only while one is overdue.
Those seeds then waited 2.6 and 2.4 s, and the longest of 2,559 was 3.5 s.

Planners in a split still resign to each other every second or so, for homes that none of them can reach.

## A split that comes and goes

With one node and a fourth founder parted from the rest for up to 3.9 s and joined for up to 1.9 s, [clients wait over 5 s](outside-check.md#the-check-of-de6b2a3). Each time that the split
heals, the planner gives that home's partitions to nodes on its own side, and the lone node must take them back. No recipe of the simulator does this, and no fix has been tried.
