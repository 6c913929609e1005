# Reads that waited for other clients' writes

## The problem

At 1.5 to 2 million requests a second, `GET` p99 was 3 to 11 ms, and always about half of `SET` p99. With no writes it was 1.4 ms at
2 million. We suspected cleaning, and the memory nodes' disk threads taking the serving thread's core. But with cleaning off the tail was
as long, and a histogram of every turn in four nodes showed almost none over 1 ms.

A read could precede a pending write only if the committed value was cached. Otherwise it took the pending value and waited for the
sync. A counter showed only 10 to 150 such reads a second on a node. But replies keep their order, so each one stopped a whole
connection for 3 ms or more.

## The options

| | Result |
|---|---|
| Wait, as before | 12 nodes at 1.5 million: seconds of 1.6 to 4.4 ms; 2,081 milliseconds in which some `GET` took over 2 ms |
| Load the committed value, in the key's line (e563a7d) | 1.4 to 1.6 ms; 133 such milliseconds. No read waited for a batch. |
| Wait, and race a load against the batch | Not built. A job would have to be pulled out of a batch. The line already keeps a connection's order. |

Those are one run each, side by side. With 15 nodes on 12 cores the gain is smaller: seconds of 3.9 to 11.7 ms against 1.9 to 11.3.
**The first comparison, three runs each with 15 nodes on a noisier host, showed no gain at all** (p99 of 5.5, 26 and 4.0 ms before; 12,
10 and 23 after). We nearly dropped the change. Counting the reads, and printing latency by node, showed two causes of the tail, of
which this was one.

A load may now be overtaken by the write's commit, and is then discarded (S6). A pending value of 16 KiB or more is still waited
for, since such values are rarely cached and a load would cost more than it saves. We did not tune that bound.

## Reads of several keys

An `MGET` always waited if any key had a pending write. It now takes all its keys' committed values, or all their pending ones.
At 25,000 `MGET`s of 16 keys a second, p99 went from 1.15, 1.25 and 1.26 ms to 0.73, 0.78 and 0.68. Saturated, the rate was the same
(88, 79 and 76 thousand against 83, 78 and 85), and p99 was worse by 3 to 7 ms in about 30.

**Our first version was wrong**, and we had argued that it was right. A read that finds one key expired writes a tombstone, which
follows the pending batch; with another key's old value, that is no state that ever existed. The simulator caught it in 4 seeds of
2,500, before it was merged. Such a read now waits.

## The other cause: shared cores

A node that shares its core with another busy one has turns of 0.5 to 2 ms, and a miss needs two turns. None of these helped, in one
run each with 15 nodes at 1.5 million, before the change above:

| Variant | Seconds' `GET` p99, ms |
|---|---|
| As shipped: 12 + 4 cores, polling for 250 µs | 3.2 to 4.2 |
| Compute nodes poll for 40 µs, or not at all | 3.2 to 4.2; 3.4 to 4.1, with a worse median |
| 13 + 3 cores | 3.0 to 4.0 |
| 14 + 2 cores | Overloaded; 5.1 to 10.3 with three generator threads |
| No node polls | 5.7 to 21 |
