# Taking `GET`s in runs, as brief reads

## The problem

After [two rounds of tuning](turns-and-lone-reads.md) a request still ran over 10,000 instructions, and the aim was 6,000. **It now runs 7,800, so that aim is missed.**
A saturated compute node spends 23% less CPU on a request of the `steady` mix, and a pooled one 5% less.

All figures are of one compute node that stands for a twelfth of the fleet: 166,000 keys of 1 KB, 16 partitions, an aged pool in RAM, and a cache of 1%. In the mix, 46% of `GET`s read the pool.

## The budget

Instructions of a cached `GET`, by the crate whose line ran them. Each layer made its own object of the request: a frame with an atomic count, a call, an order in an operation, a job, and a reply.

| | `resp` | `commands` | `front` | `orders` | `owner` | `store` | `cache` |
|---|---|---|---|---|---|---|---|
| Before | 590 | 265 | 1,380 | 265 | 306 | 787 | 634 |
| With brief reads | 248 | 3 | 654 | 122 | 273 | 772 | 621 |

Nanoseconds of the node for each request, by task, from `perf`'s call graphs. The mix was taken after the first change below, and the others after the fourth. Each is one run.

| | Mix | Mix, pooled | Only `SET`s |
|---|---|---|---|
| Receiving, taking and looking up | 770 | 1,820 | 1,430 |
| Loads | 510 | 530 | 0 |
| Appends | 330 | 630 | 1,580 |
| Confirming and handing back | 110 | 220 | 200 |
| Sending replies, mostly the kernel | 340 | 5,340 | 420 |
| Links to the pool, mostly the kernel | 280 | 780 | 1,980 |
| Cycles and the search for space | 260 | over 260 | 3,500 |
| All, with waiting | 2,660 | 10,370 | 10,610 |

**The roofline.** In that mix the kernel has 580 ns, and cleaning and appends 590. So a `GET` that cost nothing in user space would give at most 2.3 times the rate.
Pooled, the kernel has 6,500 ns, so no user time at all would give 1.6 times. Of a `SET`, the way from the socket to the frame is under a third.

## The design

A run of `GET`s shares one look at its connection. Each is a key in a recycled block, and its reply is cut from a sheet that others share (S28).
The store starts sixteen at a time, and a turn's loads go through each step of the index together.

We considered giving such reads queues of their own in the store, which would save perhaps 800 instructions more. But a hot key nearly always has a pending write, so the usual hit would leave those queues.
And every rule about handovers and failed appends would have needed a second version. So a brief read stands in the one set of queues, and is spelt out in place when it needs to be an order.

## What each change gained

Two or three builds ran at the same time on the same cores, and every answer was checked. Like pairs differ by about 2%. Runs one after another differed by 25%, and are of little use.

| Change, each on top of the last | Less CPU a request |
|---|---|
| Brief reads, and replies end to end | Mix 12% |
| Recycled jobs; records checked where they arrived, with no atomic count; one look at the members for a turn's loads; a page searched without branches | Mix 2% |
| 1,024 requests a turn, not 512 | Mix 1%, and a sixth fewer frames |
| Values received 56 KiB at a time, and used at once | Mix 4% and 1% |
| Reads under way in tables that fill in order | Uniform `GET`s 6% |
| No clock reading for a far deadline; one filter for all batches in flight; the cache's slots searched without a branch | Expiring keys 2%, 32 B values 2%, mix none |
| **All but the last** | **Mix 23%, 32 B values 34%** |

`scripts/count-instructions.py`, before and after. It has 32 partitions. Its counts include the links' work for cleaning, and about 850 instructions for each checksum, since Valgrind lacks the wide instructions.

| | Mix | Pooled | Miss | Hit | Expiring |
|---|---|---|---|---|---|
| Instructions | 10,300, 7,810 | 11,880, 10,330 | 10,410, 8,100 | not counted, 3,430 | 12,180, 8,770 |
| Allocations, with upkeep's | 6.8, 3.5 | 6.0, 2.7 | 3.7, 0.7 | 3.3, 0.4 | 6.7, 2.7 |

Microseconds of all servers for each request, one run each, beside Valkey with a replica. Both kept their files in RAM.

| | Before | After | Valkey |
|---|---|---|---|
| Mix | 5.3 | 4.0 | 3.0 |
| Uniform `GET`s | 3.8 | 2.8 | 2.1 |
| Mix, with expiring keys | 6.6 | 4.8 | 3.0 |

A lone client's request cost the node 83 µs before, and 83 and 96 after. One more run before, on a busier machine, gave 147. The cluster's peak memory did not change.

## What failed

| Tried | Result |
|---|---|
| Thread caches of 2,000 to 8,000 blocks in the allocator, swept less often | Its own share fell by a quarter in the best case, and user time did not fall beside the kernel's |
| Huge pages for the whole heap | 1,960 and 2,093 ns, against 1,982 and 2,093 |
| 2,048 requests a turn | As 1,024 |
| A brief read moved by value, with no block of its own | The store ran more instructions for each job than before |
| Fetching a pooled connection ahead, during the system call before | No gain showed |

Wrong guesses:

- That a hit would come to 1,700 instructions. Steps that look trivial, such as reserving, filling, sending and dropping a reply's place, run 240.
- That time would follow the hot spots. Removing a stall mostly moved it to the next load of memory. A turn moves about 2 MB of values, which probably pushes the tables out of the second-level cache, but the machine has no counters to show that.

## Not tried

- Dating a request from when its bytes were received, and not from when it is taken. With a backlog, most hits would then be confirmed already, and so would the time for expiring keys.
  The date must be renewed after each barrier, and C12 would have to go through the model again.
- A hit on an expiring key still waits for the time in its key's line, which costs about 150 ns.
- Whole-program and profile-guided optimisation.
