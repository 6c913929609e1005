# B675: on rented machines, live nodes are taken over

**Open.** Found by [the rehearsal](../rehearsal.md). No answer was wrong.

**How it shows.** Nodes that no fault had touched were found silent, and lost partitions to takeovers: 340 while the load doubled, 497 in a steady spell without a zone, and 98 after the shrink.
At 70% of that load there were 39 without the zone, and 600 as it returned. The first and last had waits of 1.7 and 2.3 s. Two saturated runs of 15 s had 114 and 245.

**Cause.** Not traced. No sleeper on any server stalled for 100 ms in the first run, but bare exchanges took up to 250 ms. So the node's packets were probably held up, and not its thread.

**To repeat it,** `tenure-sim evening --weight 10 --load 10 --hot-rate 48000 --patience-ms 2000 --count 4` holds machines' packets up for 100 ms at a time, and some seeds have such takeovers. It may not be the same cause.
