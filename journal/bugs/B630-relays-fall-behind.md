# B630: at full size, the relays of hot slots fall seconds behind

**Open.** Found by [the run at full size](../where-the-time-goes.md#the-tail-is-a-few-nodes), with Zipf 0.99 at 2 million requests a second. No answer was wrong.

**How it shows.** At the peak, with no fault, 0.4% of requests had no answer in 10 s. All 14 nodes with a mean wait over 1 s were among the 18 relays. In the run before, the median relay was five times as slow as the median other node.
Relays changed 17 times in those 10 s. The slowest had 2.8 of 5 cores withheld, and one partition.

**Cause.** Not traced. Two things fit, and neither was tested:

- A relay seems to be chosen and kept however slow its machine is. Nodes that had been relieved of their partitions were relays, perhaps because they then look idle.
- A relayed read waits for the owner's confirmation and two more hops. Replies are in order, so the relay's other keys wait with it, and 512 requests in flight on a connection may then not be enough.

**To repeat it,** run `scripts/hosts/run.py` with `steady` at full size. A quarter of the size has no slot that is hot enough. `--hot-rate` should stand in for that, and was not tried.
