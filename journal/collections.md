# Collections whose changes cost about their own size

## The problem

A hash was one value, so changing a field wrote all of them: 150 to 233 MB/s for 5,000 fields changed 1,000 times a second. Sorted sets of drivers would be far worse.
The aims were 1 KB a change up to 30,000 members and 8 KB at a million, merges included, and a cold lookup in a million under 10 ms.

The store keeps whole values under keys, in atomic batches. So a large collection has to be many values, and the question is how to cut it.

## The designs

1. **A plain B+tree,** with counts for ranks. Every change writes its paths. Leaves of 2 KiB.
2. **A log beside that tree.** Changes go to the head, then to log pages, and into an index in memory. A sweep merges a slice of the keys at a time, paced so that the log is a quarter of the tree, or at most 1 MiB. It is `experiments/collections-log.patch`.
3. **One buffer for each node,** written again whenever changes reach it.
4. **A list of sorted runs for each node.** Changes that reach a node are a new page, and its parent lists them.

Designs 1, 3 and 4 are the shipped code with different sizes. In `cargo bench -p tenure-collections`, 1 is `head_buffer_bytes=0 leaf_buffer_bytes=0 child_buffer_bytes=0 least_branch_buffer_bytes=0 most_buffer_bytes=0 leaf_bytes=2048`,
and 3 is `run_bytes=1000000 leaf_bytes=4096 leaf_buffer_bytes=1024 fanout=16 child_buffer_bytes=256`.

## Measurements

These are of the library alone, over a hash map of pages, one change at a time. Bytes include the head and 56 for each record's framing and key, but not the pool's cleaning. They are exact.
Times are from the debug profile (level 2) on shared cores, and varied by up to half between runs.

A geo set in which a random driver moves 40 m, with names of 12 bytes. **Bytes written for a move:**

| Members | 1 plain | 2 log, a quarter | 2 log, 1 MiB | 3 one buffer | 4 runs |
|---|---|---|---|---|---|
| 100 | 3,526 | 608 | | 574 | 422 |
| 1,000 | 3,726 | 722 | | 800 | 527 |
| 30,000 | 5,033 | 754 | | 1,437 | 623 |
| 1,000,000 | 6,487 | 758 | 3,928 | 2,292 | 1,018 |
| 5,000,000 | | 764 | 9,516 | | 1,093 |

Other traffic, at 30,000 members:

| | 1 plain | 2 log | 3 one buffer | 4 runs | 4 at a million |
|---|---|---|---|---|---|
| Moves, names of 36 bytes | 5,028 | 1,242 | 2,743 | 950 | 1,795 |
| Each driver in turn gets the time as its score | 6,503 | 594 | 1,010 | 598 | 836 |
| A hash's field of 100 bytes | 2,586 | 1,073 | 2,240 | 797 | 1,537 |
| A queue of 100-byte items, for each push or pop | 2,300 | 369 | 585 | 538 | 610 |
| Appending 100 bytes | | | | 716 | 890 |
| Appending 1,000 bytes | | | | 1,380 | |

**A lookup with only the head loaded,** in round trips and pages:

| Members | 1 plain | 2 log, a quarter | 2 log, 1 MiB | 3 one buffer | 4 runs |
|---|---|---|---|---|---|
| 30,000 | 4, 4 | 1,088 more pages, and 5 ms to index | | 4, 7 | 3, 27 |
| 1,000,000 | 5, 5 | 35,728, and 400 ms | 2,870, and 24 ms | 5, 9 | 4, 16 |
| 5,000,000 | | 178,568, and 3.6 s | 2,870, and 25 ms | | 5, 22 |

A cold search of nine cells took as many round trips as a lookup, and 5 to 8 more pages.

**Microseconds when warm, and bytes of memory for a member,** at 30,000 members and at a million:

| | 1 plain | 2 log, a quarter | 3 one buffer | 4 runs |
|---|---|---|---|---|
| A move | 31, 54 | 7, 12 | 5, 12 | 9, 14 |
| A lookup | 0.9, 2.1 | 0.6, 1.9 | 0.9, 3.6 | 3.9, 5.4 |
| Reading nine cells of 5 to 20 drivers | 8, 15 | 13, 31 | 12, 34 | 33, 61 |
| A member's rank | 1.0, 2.3 | not built | 1.1, 4.7 | 5.0, 8.1 |
| The member at a rank | 4, 8 | not built | 11, 22 | 45, 50 |
| Memory | 52, 52 | 60, 59 | 63, 63 | 75, 74 |

The most that one change of design 4 wrote was 76 KB at 30,000 members, 142 KB at a million and 176 KB at five million. Ten members, all in the head, took 0.2 µs a lookup.

## The choice

Design 4, as the only one that meets both aims. Designs 1 and 3 write too much. The log writes little, but must be read whole before the first answer, after every takeover or eviction. Capping it brings the writes back, and still misses 10 ms.

The log's index is also state that is no stored value. It would need its own accounting in the cache, a version for each pending batch, and undoing when a batch fails. With runs everything is a page, and the store does all that already.

**The price is reading.** A lookup searches about 25 small pages, and is four to six times slower than with the log. Finding the member at a rank in the middle must count every buffered change on its path.

## Sizes

Moves at 30,000 members, with names of 12 and 36 bytes. The first row has leaves of 4 KiB that buffer 3, runs of 384 bytes, a head buffer of 448 and 32 children.

| Change | Bytes | Pages for a lookup | Memory |
|---|---|---|---|
| none | 645, 1,041 | 35, 29 | 85, 164 |
| runs of 768 | 684, 1,123 | 22, 24 | 84, 162 |
| head buffer of 300 | 599, 985 | 38, 30 | 86, 163 |
| head buffer of 640 | 742, 1,095 | 31, 29 | 85, 166 |
| 16 children | 678, 1,066 | 23, 23 | 84, 166 |
| leaves of 8 KiB that buffer 6 | 647, 984 | 27, 33 | 76, 152 |

Names as long as a UUID set the limit, so short ones read more pages than they need to. Above 131,072 entries the aim is looser, and runs are four times as long.

A value of 200 bytes cost 1,441 a change inside the tree, and 375 in a page of its own. So the line is at 160. It is four times higher in a large collection, since each such page is a key in the index.

## What was wrong at first

- **Removals gave no room back.** With 99% of 20,000 members removed, half the bytes were still stored. A removal is a dozen bytes, so all of them fitted in the branches' buffers. Now a link knows its entries' mean size, and what a buffer would free counts as much as what it holds.
  That also cut a queue of 100-byte items from about 10 µs a change to 4, since a pop skips fewer dead entries. Queues of very short or of long items still take 7 to 14.
- **Running a command again after each miss** is quadratic for one that meets its pages one by one, such as an intersection. Long commands already had stacks of their own, so they wait there.
- **A command's work was counted in members,** so a step of lookups in a large set took many times as long as was meant, and filling one cost 60 µs a member. Pages that are searched now count too.
- **Only the form of a part can be checked on loading.** Random commands on collections that broke their type's rules gave thousands of replies shorter than they had announced, and one overflow. Counts are now compared on opening, and a cursor that promised a count gives it or an error.

## In a real cluster

One compute node and three memory nodes, debug profile, with files in memory and one client. Bytes are for each copy, and include checkpoints and cleaning. A plain `SET` of 16 bytes is there for scale.

| Change | Written | Sent |
|---|---|---|
| `SET` | 89 | 181 |
| `GEOADD` among 1,000 | 550 | 653 |
| among 30,000 | 682 | 789 |
| among 30,000, names of 36 bytes | 1,097 | 1,213 |
| among a million | 1,233 | 1,341 |
| `LPUSH` of 100 bytes | 733 | 833 |
| `XADD` of 100 bytes | 854 | 969 |

So names as long as a UUID miss the aim by a fifth: a move writes the name three times on each of four levels.
After a restart, five lookups among a million took 0.3 to 4.8 ms, and `DEL` took 1.6 ms.

A sorted set of five million took 210 s to fill, a thousand members at a time. Cold lookups took 0.7 to 1.6 ms, and `DEL` 5.9 ms. `backup` took 6 s and 800 MB of memory, and `restore` 12 s and 560 MB.

## A full pool

Removing a tenth of 200,000 members, all over a set, made it a tenth *larger*: every removal was waiting in a buffer. In a pool that one set had filled, that used up the reserve after about 5,000 of 285,000 members.
T9 keeps the growth under 1%. But each removal then makes a whole leaf garbage, thinly spread, and the cleaner passes over segments that are over 93% live. In 2 of about 20 runs the removals still came to a stop, [until T10](bugs/scattered-removals-stall.md).

## Backups

A snapshot gives heads and pages in hash order. The tool puts them together, verifies them, and saves entries, not pages. Saving pages would be quicker, but would tie every backup to this tree, and make `restore` trust a client's links and page numbers.

A large collection is restored under a key that expires, and then renamed. A hidden key would not show in scans, but nothing would ever remove it if the tool were killed.

## A second look at bytes and time

Library alone, 30,000 members, bytes for a change:

| | Move, 12-byte name | 36-byte | Field of 100 bytes |
|---|---|---|---|
| Before | 655 | 994 | 849 |
| Head buffer 200, runs 200 | 613 | 966 | 856 |
| Leaves buffer 8 KiB, for 13 to 23% more memory | 636 | 955 | 819 |
| 768 bytes a child | 648 | 975 | 853 |
| Every value over 80 bytes in its own page | 655 | 994 | 275 |
| **Only one that replaces another** | 655 | 994 | 445 |

No sizes bring long names under the aim, since a move writes the name three times on each of five levels. Giving every such value a page would make each item of a list or a stream a key of the index, though it is written only once.
In a real cluster, an `HSET` of 100 bytes went from 1,148 bytes sent to 781, and one of 76 sends 980.

- **A pop skipped hundreds of removed entries,** one by one. A cursor now adds up their effects and leaps. A queue's change went from 5.8 µs to between 2.6 and 3.9.
- **A binary search without branches was slower:** a rank took 3.8 to 4.0 µs against 3.2. Its loads depend on each other, which the processor's guesses had hidden. Comparing one word and passing the last ten entries in turn gave 3.0.
- **Runs of short entries are now 960 bytes.** A third fewer pages are read, and a `GEOADD` of a 12-byte name sends 896 bytes, not 821. Together with estimating a cell in one descent,
  a node served 17,068 and 16,968 drivers' requests a second, 70% of them searches, against 14,972 and 15,437. Reading cells of 64 or 100 members rather than 32 gained nothing.

At 10,000 members the worst ratios to Valkey's CPU went from 9.4 to 6.4 for `ZRANK`, 8.5 to 3.6 for `LRANGE`, 6.2 to 3.0 for `SRANDMEMBER`, and 5.9 to 3.3 for a queue. That is one run each, and the machine was busier
during the second, in which Valkey took up to half as long again. So only the last three are clear gains. A rank still reads every run on its path.

## Removing a long range

Each member of a range got a removal of its own, so `XTRIM` of half a million entries was over a command's budget. A stream that nobody had trimmed for a day could be shortened only in steps.

| Option | Verdict |
|---|---|
| A larger budget | Removes a few times more, and holds the key for seconds |
| An entry that removes a range, and waits in the buffers | Every lookup, cursor and rank would have to know it, and the room would come back late. Not built |
| Cut the tree first, and then apply the command's changes | A command cannot read the pages that it has just written |
| **Merge every node that the range concerns, and filter its leaves** (T14) | Chosen. It is the merge that there was |

That alone reads all that it removes, since a leaf may name pages of values, and so stops at about 130 MB. One bit in a leaf's link now says that it names none. Counting the collection's pages would have
needed no bit, but a stream of 300-byte entries has such pages for its first 131,072 and none after.

A sorted set's members are scattered over its other map, so all of that is filtered. That is used from a quarter of the set.

One run each, debug profile, on busy cores:

| | Seconds | Another key's longest wait, ms |
|---|---|---|
| `LTRIM` of 1.5 million of 3 million, 100 bytes each | 0.06; refused before | 20 |
| `XTRIM` of 500,000 of a million, 300 bytes each | 0.29; refused before | 121 |
| And of 400,000 more, which have no pages of their own | 0.07 | 30 |
| `ZREMRANGEBYSCORE` of 240,000 of a million, one by one | 1.05 | 58 |
| And of 410,000 more, by a trim | 0.26 | 17 |
| `LTRIM` of 300,000 of 1,000 bytes | 0.71 | 301 |

The store cannot pause while it saves a batch, and takes about 1 µs for each page that is deleted. The last row came near to a takeover, so a trim is now refused beyond about 190,000 pages.
`COPY` stays at a third of the budget, since its pages must be one batch.

## Names as long as a UUID

Among 30,000 members a `GEOADD` sends each copy 886 bytes with names of 12 bytes, and 1,235 with 36. About 110 of those frame the verbs. No option was built, and their savings are by arithmetic:

| Option | Saves | Why not |
|---|---|---|
| Compress pages in the log | About 150 | Still over 1 KB, and every change pays CPU for it |
| File a member under a hash of its name | 140 to 180 | Either the hash decides (S5), or each lookup searches both maps |
| Pack UUIDs into 21 bytes, keeping their order | About 260 | One spelling of one kind of name, and no reply could borrow its members from a page |
