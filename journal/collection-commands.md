# Sorted sets, places, sets, lists and streams on one ordered map

Each type is a way of filing members in the [collections crate's](collections.md) maps. The commands were written from Valkey's documentation and from memory of its replies, and then compared with Valkey 9.1 on seeded random sequences.

## Finding the nearest drivers

Valkey reads the nine geohash cells around the centre whose size fits the radius, measures every member in them, and sorts. `COUNT 20` saves nothing, and a dispatcher's radius is generous because drivers may be scarce.
Here each of those members could also be a page from the pool.

So the search takes cells from a heap, nearest first, and splits any that holds more than 24 members. It stops when the next cell is farther than the 20th driver. The same code serves boxes, polygons and searches without a count.
Counts for five random centres among 30,000 drivers, spread evenly over 54 by 44 km, with a radius of 5 km:

| | Cells read | Entries read | Distances measured | Found |
|---|---|---|---|---|
| Everything in the radius | 122 to 155 | 2,020 to 2,597 | 1,039 to 1,342 | 827 to 992 |
| The nearest 20 | 11 to 19 | 207 to 393 | 57 to 93 | 20 |

Half or more of the entries are read only to learn that a cell is crowded. Two ranks would tell that without reading any; which is cheaper on pages has not been measured.

A longitude of exactly 180 needs a 27th bit, so the search begins one level above the world.

A million commands with new seeds found searches that Valkey 9.1 answers otherwise, and it is Valkey that is wrong. From -152.795, 79.912 it finds a member at 175, 82 within 1,100 km, but not within 1,131, which takes in the pole.

## Lists

An element is filed under a number, so that a push reads nothing. For `LINSERT`, keys of growing length would have needed no renumbering, but 10,000 insertions at one point make keys of over a kilobyte.
Places of 64 bits with gaps would run out after some years of a busy queue that never empties. So places have 128 bits, of which a pushed element stores only the upper eight bytes, and a full gap spreads out its neighbours.

## Streams

`XREADGROUP` notes when its consumer was last seen. Valkey keeps that only in memory, but here every empty poll would be a durable write. It is noted at most once a second unless entries were delivered.

A source does not report changes to consumer groups to a client that tracks its keys. `import --follow` would have exited 0 with acknowledged entries pending again. Adding those commands to the ones
that make a cut-over copy all keys would have made every such cut-over long, so it copies only the streams again.

## What the comparison found

| Found | Outcome |
|---|---|
| A group's lag is unknown once an entry beyond it has been deleted, even if that was later trimmed away | Changed to match. My first fix, in the test for gaps, was only half of it: the estimate needed the same rule |
| `XREAD … +` gives nothing if the newest entry was deleted | Changed to match |
| `SORT` refuses an empty element, though an empty bound of scores is zero. Neither takes a leading space | Changed to match |
| `LSET` succeeds with an index near −2^63 | Not copied |
| In a large sorted set, a negative `LIMIT` offset can return members, and `ZSCAN` prints `1.5e-09` | Not copied: a small one does neither |
| `BITFIELD … OVERFLOW SAT SET i16` of −2^63 stores the greatest number | Not copied. It took 140,000 commands to show |
| Valkey keeps `-0` as a score | Not copied. Keys must sort as numbers do, and `-0` equals `0` |
| `PFCOUNT` stores its answer in the value | Not copied, since that would make it a write. The registers' bytes agree |

Apart from those, 1.1 million commands of each of nine families agreed, on collections with tiny pages that went missing at random.

The comparison of lists first took 38 s, and I blamed the large lists. It was `BLPOP` with a time-out of 1 ms, which Valkey serves on a timer of 100 ms. With a faster timer it takes 3 s.

## Each command beside Valkey

Microseconds of the serving process's CPU for a pipelined command, in Tenure / in durable Valkey 9.1, from one run of `scripts/time-types.py` on a busy AMD EPYC.

| Members | 10 | 10,000 | 1,000,000 |
|---|---|---|---|
| `ZSCORE` | 1.7 / 1.3 | 3.5 / 1.2 | 6.2 / 1.9 |
| `ZRANK` | 1.5 / 1.3 | 9.6 / 1.5 | 17.1 / 3.3 |
| `ZRANGE` | 2.9 / 2.5 | 10.8 / 3.8 | 14.5 / 5.9 |
| `ZADD` | 3.8 / 2.9 | 9.4 / 3.9 | 15.4 / 6.9 |
| `GEOSEARCH` | 4.5 / 4.4 | 26.3 / 9.7 | 38.0 / 716.5 |
| `SISMEMBER` | 1.2 / 0.7 | 2.2 / 0.9 | 7.5 / 1.6 |
| `SRANDMEMBER` | 1.7 / 0.8 | 6.2 / 2.1 | 27.1 / 5.3 |
| `SREM`, `SADD` | 2.1 / 1.3 | 2.7 / 1.5 | 7.3 / 3.4 |
| `HGET` | 1.2 / 0.9 | 4.1 / 1.3 | 7.5 / 1.9 |
| `HSET` | 2.1 / 2.3 | 9.1 / 2.1 | 16.1 / 4.3 |
| `LRANGE` | 3.4 / 2.2 | 8.3 / 2.3 | 8.7 / 2.1 |
| `LINDEX` | 2.7 / 1.3 | 9.9 / 2.3 | 10.1 / 8.1 |
| `RPUSH`, `LPOP` | 3.9 / 2.3 | 8.0 / 2.4 | 8.5 / 2.3 |
| `XREVRANGE` | 6.5 / 8.9 | 9.4 / 9.1 | 8.3 / 8.5 |
| `XADD` | 4.7 / 10.7 | 12.3 / 11.5 | 11.5 / 10.7 |

## Finding a page once

At 65813d0e the worst ratios to Valkey's CPU were 4.9 for `SRANDMEMBER` of a million, 4.3 for `ZRANK`, 4.2 for `HGET` of a million and 3.8 for `LINDEX` of 10,000. A third of `LINDEX` was finding pages in the cache,
since the member of a rank takes several descents of one path. `experiments/remembered-pages.patch` gives two commands the memo that a search has. Three alternating runs, debug profile, busy cores; the later build had other changes too:

| | Pages found | µs before | After |
|---|---|---|---|
| `LINDEX` of 10,000 | 31, then 10 | 8.1, 7.2, 8.2 | 5.8, 5.6, 5.4 |
| `SRANDMEMBER` of 300,000 | 42, then 13 | 19.4, 16.1, 18.1 | 14.7, 12.2, 14.4 |
| `SRANDMEMBER` of 10 | 1 | 3.1, 1.9, 1.9 | 2.1, 2.1, 2.6 |

The patch also makes the memo only at its first use, which came after those runs. It passes the comparison with Valkey, and was too late for 0.4.0.
