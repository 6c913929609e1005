# Where the time goes at full size

## The question

With 400 million keys of 1 KB on two copies, at 2 million requests a second, from 24 nodes to 96 and back, and with a kill, a freeze and a lost zone at the peak:
how far is each phase from what the same machines do with no store, what are they doing meanwhile, and why are the last ones last? And how often, and for how long, do such machines stall?

One machine cannot say: the pool is 1.2 TB, and packets between machines cost many times what they do inside one.
The smallest cluster that holds the pool and gives each node a core has 96 servers with both roles. A rehearsal at a quarter of the size, with the same load on each machine, comes first, and sizes the load machines.
