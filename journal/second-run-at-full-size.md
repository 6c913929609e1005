# The second run at full size

## The question

Do 400 million keys of 1 KB, at 2 million requests a second, go from 24 compute nodes to 96 and back, through a kill, a freeze and a lost zone at the peak, with no failed request and no wait over 1 s?

[The first run](where-the-time-goes.md) failed 2.6%, and [a rehearsal](rehearsal.md) at a quarter of the size 0.13%. There, single threads were full beside idle cores. So each compute node now has two threads, which should leave room for a lost zone.
If requests still fail or wait, what is in the way? And why are [live nodes taken over](bugs/B675-live-nodes-are-taken-over.md): does a core stop, are packets held up, or are they lost?

One machine cannot say, since the pool is 1.5 TB. Nor can a quarter of the size: the hottest key's rate, the frames for a request and the chance that some machine is stalling all grow with the fleet.
The smallest cluster that gives each node a machine has 96 servers with both roles. They get 7 cores, for the second thread and its packets. The 96 load machines get 4, since those of 3 had only half a core idle, and now have twice the connections.
