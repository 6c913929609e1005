# Drivers: fewer pages for a lookup, a rank and a search

## The problem

The first profile of `tenure bench drivers` had 15% in the cache's table and 12% in searching blocks. A lookup read about 25 runs, and a search did so for each of 11 to 19 cells.

## What was changed

| Change | Instead of |
|---|---|
| A buffer's newest run lists a byte of hash for each member in it (T12) | Filters in the links. The root's link is in the head, which every change writes: up to 400 bytes more by arithmetic |
| A cell is judged crowded from nodes alone | Reading 25 of its members |
| A search remembers its pages, begins at a cell around its area, and bounds distances without trigonometry | |
| The key of a rank is guessed from nodes, and corrected by its exact rank | Counting every buffered change into its child |
| A range of scores is read by one cursor | Two ranks, and the key of one |

A merged image of each node in memory would be quicker still. It would be state that is no page, and double the memory; it was not built.

## Measurements

Servers on 16 cores of an AMD EPYC, 4,000 requests outstanding, 5 s after 4 s of warm-up, alternately. The first four changes were timed only together.

| Requests a second | Run 1 | 2 | 3 | For a CPU second |
|---|---|---|---|---|
| Before, 12 compute nodes | 148,040 | 139,919 | 144,714 | 9,800 |
| After | 198,481 | 219,436 | 167,322 | 13,600 to 13,900 |
| Valkey 9.1, 16 shards with replicas, `appendfsync always` | 59,403 | 69,992 | 62,288 | 16,100 to 16,900, without its replicas |

The host took CPU time away during the first and third runs after. Valkey used only four cores: its shard with the largest zone holds up the rest, since it measures every driver within the radius.

Directories raised what a `GEOADD` among 30,000 sends each copy from 789 bytes to 816.

**The limits were missed.** At 120,000 requests a second, six compute nodes could not keep up. With eleven or twelve, searches of slots that did not move had a p99 of about 20 ms, on a host that was taking CPU time away.
A request costs about 57 µs of a compute node when saturated, though a pipelined `ZADD` costs 9 and a search 23 to 41. I had expected the collections to be most of it.
They are now about a fifth of the profile. Most of the rest is the kernel, the cache and the allocator, for an append that holds about one transaction.

## Checking a search

A place is a function of the driver and the write, in whole steps of a geohash, so `WITHHASH` names the write that a search saw. The first run called nearly every search wrong: the centre was sent with seven decimals, which is a centimetre off.
