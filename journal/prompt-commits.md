# Prompt commits, and the cold memory of a request

## The problem

Holding 2 million requests a second needs twelve nodes that saturate near 3.4 million, and they reached 2.4 to 2.7. In the main mix nine puts in ten have a batch to themselves.
Each batch spawned a task, set a timer, queued on a signal for lagging members, made about ten allocations, and laid a follower out twice. That was 14.5% of a saturated node.

## The method

The machine was a busy 32-core EPYC, and virtual, with no counters for cycles or instructions. So builds ran **at the same time on one core**, each as one compute node with three memory nodes in RAM,
166,000 keys of 1 KB, 16 partitions, an aged pool and a cache of 1%. An outside judge kept 900 requests in flight on each, and found no wrong answer.
Figures are the node's CPU time for each request. Like builds differ by about 2%, and the same build by 25% from one minute to the next, so compare only within a row.

## The roofline

A minimal store that is not in this repository has the same wire traffic: two copies, and confirmed reads. It has a full index in memory, no cleaner, no failures and no limits. Tenure's needs were added to it one at a time.

| Nanoseconds of the node, each on top of the last | The mix, two steps | Only `GET`s |
|---|---|---|
| The minimal store | 1,501, 1,490 | 1,368 |
| A keyed hash | 1,431, 1,397 | 1,317 |
| Checksums of heads and values (S5) | 1,502, 1,497 | 1,328 |
| Tenure's own cache, which keeps to a budget and so copies its values out | 1,647, 1,673 | 1,433 |
| **Tenure, with all three changes below, and the fat link** | **2,807, 2,960** | **1,920** |

The first two additions are lost in the noise. So a `GET` is now within 1.35 times of that store, and the mix within 1.75. The last row's steps overlapped the others only in part.
The compact index, cleaning, and the queues that let a request be taken back were not added to it, so their least cost is not known. By the profile, searching the index is about 5% of a node, and cycles 4% without their traffic.

## What each change gained

| Nanoseconds, each on top of the last | 7efdb31b | Prompt commits | Less cold memory | Whole-program build |
|---|---|---|---|---|
| The mix, four steps | 3,874, 3,734, 3,834, 3,871 | 3,651, 3,455, 3,580, 3,687 | 3,430, 3,199, 3,452, 3,506 | 3,219, 3,057, 3,327, 3,289 |
| Its mean, against the column before | | **6.1% less** | **5.5% less** | **5.1% less** |
| Only `GET`s | 2,401 | 2,355 | 2,243 | 2,139 |
| Half `SET`s | 6,938 | 6,432 | 6,315 | 6,146 |
| Only `SET`s | 11,007 | 10,154 | 9,730 | 9,111 |
| Pooled, 224 connections | 17,648 | 17,033 | 16,852 | 16,819 |

With expiring keys the first change took 10,664 to 10,010, in a busier minute. The others were not tried there. With half `SET`s the last build's p99 was the worst of the four, at 102 ms against 54 to 70, in that one step.

**Prompt commits (S200).** A batch that needs nothing is sent on the spot, and its two replies wait in the log as plain data. If both say yes, it is published on the spot.
Anything else goes to the whole append, which takes the batch up where it stands, so cuts, room and doubt still have one version. The task's share of a node fell from 14.5% to 10%.

| Who drives the batches | |
|---|---|
| **A lasting task for each partition** | Chosen. A waker is only a task's number, so the executor's queue already is a table that replies drive |
| One task for the worker | Not built. A reply does not name its partition, so it would poll every batch in flight, or need a second waker |
| A task for each batch, with one watch for lag | [Gained nothing](slicing.md) that could be measured |

**Less cold memory.** Nearly every hot line of the profile is a first touch, since a turn's values push everything else out of the second-level cache. These were measured only together.

- A read's moment lies in the queue of unconfirmed jobs, so that ordering it does not touch the job.
- Spare blocks are listed in an array, not through themselves. A partition's batches are boxed and reused.
- S22's marks are filed 1,536 at a time. Singly, the two far buckets of each write took 1% of the node.
- Reads look at the batches for scripts (S124) only if one may be there, and a hot key's reads keep to the short path while it has a pending write.
- A batch's limit is worked out only once it exceeds a segment.
- A load's end and a reply's place are fetched ahead.

**The whole-program build** is fat link-time optimisation with one unit of code generation. [It was once rejected](05-cpu-per-request.md) because it ran as many instructions, which is the wrong measure.
In three more steps it took 6.3% off, and one unit for only the eleven busiest crates took 4.0%. 
**The second is the default.** With the archive's libraries and line tables, the fat link alone took 8 minutes of one core and 4.4 GB. So a default build costs about 2% more than the tables' last column. For the fat one:

```sh
CARGO_PROFILE_RELEASE_LTO=fat CARGO_PROFILE_RELEASE_CODEGEN_UNITS=1 cargo build --release -p tenure
```

## On twelve nodes

All three changes, with the fat link, against the commit before them. Three alternating pairs ran on an otherwise idle machine, with 16 cores for the servers, the pool in RAM, and steps of 2 s.

| | Before | After |
|---|---|---|
| CPU seconds that the host withheld | **33**, 6.7, 0.9 | **12**, 2.1, 7.7 |
| Saturated and multiplexed, thousands a second | 2,317, 2,763, 2,726 | 2,675, 3,050, 2,873 |
| Saturated and pooled | 536, 519, 549 | 571, 571, 572 |
| Only `SET`s | 613, 702, 722 | 673, **645, 616** |
| `GET` p99 at 2 million a second, ms | 68, 5.1, 4.2 | 4.4, 6.0, **96** |

Both saturated rates rose in every pair, but **3.4 million is missed, and neither build holds 2 million.** Pure `SET`s were slower in two pairs of three, though a node spends less on each. That was not traced.

## What did not help

| Tried | Result |
|---|---|
| Huge pages for the heap | 0.3 to 2% less, which is the noise |
| Sweeping the allocator's thread cache 64 times less often | Under 1% |
| A second, straight path for cached `GET`s, with no job | Not built. It would spare about 750 of a hit's 3,700 instructions, but few of its stalls: perhaps 2% of a node, for a second version of S27, S31 and C12 |
| A brief form of `SET` | Not built. Parsing, admitting and answering puts are 6% of a node, and half of that would remain |

## Instructions

These are `scripts/count-instructions.py`'s, one run each. Callgrind slows a node so much that batches are fuller than they really are, and many are late. So it understates the gain, and its counts of upkeep mean little.

| Instructions of the request path | 7efdb31b | Prompt commits | Less cold memory | Whole-program build |
|---|---|---|---|---|
| The mix | 8,301 | 7,764 | 7,606 | 7,184 |
| A hit | 3,836 | 3,756 | 3,829 | 3,868 |
| A put | 18,628 | 16,153 | 15,099 | 13,763 |

## What stands in the way

By the profile after the first change, a third of a node is the kernel's, mostly for sending. Loads are 15%, taking and executing requests 22%, commits 10% and cycles 4%. No line has 1%.

- **Expiring keys:** a hit waits in its key's line for the time to be confirmed, and is then looked up again. That is 12% of such a node.
- **Many partitions:** with 512 on one node, and small values and segments, weighing cycles, tending and searching for orphans were 10% of it, and releasing confirmed reads 3%.
- **Pooled clients:** two thirds are the kernel's, and these changes gain only 5%.

## The p99 of saturated pooled traffic

It had been [28 to 43 ms at 7efdb31b, against 24 to 31](cost-of-the-fixes.md), at the same rate and with a lower median. In a closed loop the mean is fixed, and requests pile up at the slowest node.
The p99 then tells only how much of the pile is at one node: all 2,000 at a twelfth of 500,000 a second would wait 48 ms. Each of those runs also had its own hot keys.

The door narrows only after clients hang up, and with waits of tens of milliseconds the judge's do not. One saturated node had the same p99 in both builds: 28.2 ms against 28.7.
Two nodes on shared cores, with one seed for each pair:

| | 513b6629 | 7efdb31b |
|---|---|---|
| 1,000 in flight: thousands a second | 84, 75, 90 | 73, 83, 87 |
| Their `GET` p99, ms | 29, 31, 24 | 36, 29, 26 |
| `GET` p99 at 50,000 a second | 2.4, 1.5, 15.9 | 2.0, 2.2, 2.3 |

So that p99 follows the rate, and below saturation no difference shows. That the pile was more uneven on twelve nodes is an inference: each node's queue was not recorded.
