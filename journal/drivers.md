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

## What makes the tail

| Suspect | Finding |
|---|---|
| A merge in one slice | No. In 3 s of samples 0.33 ms apart, no merge spanned more than two, and no cleaning more than three |
| The largest city's worker | Little. Twelve nodes were 58 to 76% busy |
| Syncs | In part. In RAM a second's search p99 was 4.5 to 5.5 ms, and on the disk 8 to 28 |
| Relays left over from loading | Probably the first second's 150 ms. [They are no longer named](hot-keys.md#fourteen-addresses-and-twelve-nodes) |
| Cold pages after a move | Yes. A key's requests run in turn, so each leaf cost a round trip while the line grew |
| CPU | Yes. At 10,000 requests a second a node spends about 65 µs on each, since it batches little. Collections are about two fifths of its work |

| Option for cold pages | Verdict |
|---|---|
| The receiver loads them before the move | They change meanwhile, and S6 would discard them |
| Try each waiting request, to learn what it will miss | Runs everything twice, and finds one level at a time |
| Load by page number, in proportion to the line (T13) | Chosen |

One node became two under 10,000 requests a second, with 100,000 drivers and a pool 0.5 ms away. The moved keys' p99 went from 36 ms to 5.8, and their longest wait from 70 to 29, in one run each.

At the full rate on 16 cores, twelve nodes then had seconds of 7.2 to 9.5 ms on one host, and 6.0 to 30 on another. Six nodes now keep up, at 72 to 96% busy. The seconds of a doubling had 9 to 21 ms,
and those of a kill and a freeze up to 264. No request failed. **The limit of 5 ms is still missed.**

One saturated node with 100,000 drivers, alternately, before and after these changes and those in [collections.md](collections.md#a-second-look-at-bytes-and-time): 22,069, 24,396 and 22,864 requests a second, against 25,489, 25,853 and 25,354.
The later build also has other work on the request path. It sends the pool a tenth more bytes, in a sixth fewer verbs.

## Which part is which

Twelve compute nodes at the full rate, with no event. One run of 4 s each, on one host. Figures are each second's p99 in ms.

| | Search | Write |
|---|---|---|
| Multiplexed, all nodes sharing 16 cores | 5.4, 8.4, 5.1, 5.5 | 5.9, 8.9, 5.8, 6.3 |
| Pooled | 6.0, 2.8, 2.5, 3.5 | 8.3, 6.0, 5.5, 7.7 |
| Multiplexed, memory nodes on four cores of their own | 4.2, 4.0, 4.2, 3.8 | 4.6, 4.6, 4.7, 4.4 |
| Multiplexed, in RAM | 42, 6.8, 2.7, 2.5 | 42, 6.7, 3.0, 2.7 |
| Multiplexed, nine compute nodes | 65, 5.2, 4.2, 4.7 | 65, 5.8, 4.7, 5.3 |
| Multiplexed, a quarter of the rate | 2.1, 2.7, 1.9, 2.2 | 2.8, 3.2, 2.3, 2.6 |

**A multiplexed search has the tail of a write.** Replies keep their order, and five of six are for writes. Without that wait, pooled or in RAM, it is about 2.6 ms. I had been cutting the search's CPU, which was the smaller part:
no function of the product has over 4% of a node's profile.

**Sharing cores added about 1.3 ms.** Compute nodes poll, and I think that a memory node's threads wait for a core at each step of a commit.

**The bad first seconds come with moves.** With six nodes, all of them short of capacity, the planner ordered moves nine times in the 2.4 s after loading. A moved collection's pages must all be read again.

Six nodes that become twelve, with memory nodes apart, had 9.5 to 11 ms before the doubling, 25 in its second, and then 3.1 to 5.4. The seconds of a kill had 47 and 21, and that of a freeze 253.
So the limits hold on twelve nodes between events, and **not in an event's second**.

I also suspected the end of each log segment, where a batch overlaps with no other and may wait for a claim. Segments of 1 MiB have an eighth as many ends, and gave 4.6, 5.0, 6.2 and 13 on another host: no clear gain.
`experiments/overlap-across-segments.patch` is a draft of a cure, which sends the new segment before the footer. It was never compiled.

## Through events, on f2ce0b6f

One multiplexed run of a trial build, by `tenure bench drivers --compute 6 --memory-cores 4 --duration 16s`. Bold figures miss 5 ms.

| Seconds | Six nodes | The doubling | A kill, and the next | A freeze | All others |
|---|---|---|---|---|---|
| Search p99, ms | **9.5 to 45** | **25** | **47, 21** | **253** | 3.1 to **5.4** |
