# The bottleneck in DINOMO, and the unit of ownership

## The problem

DINOMO (Lee et al., 2022) is the nearest design to ours: compute nodes own keys that live in remote memory. We had notes
from a reading of its source; we did not run it, as it needs RDMA hardware. So what follows is inferred, not measured.

Its writers append to logs of their own, and threads beside the memory merge those logs into one shared index. Ownership
covers the cache, but not the layout of the data. Four things follow.

- Writes, reclamation and every handover wait for the merge.
- A cold miss takes five round trips or more.
- A join makes every node force a merge and empty its cache.
- Nothing fences a paused owner.

Our memory nodes have no CPU to merge with, so the design cannot even be ported as it is.

## Options

| option | cost of 200,000 puts a second | cost of a move | cold miss |
|---|---|---|---|
| Merge into a shared index from the compute side | 400,000 to 600,000 more verbs a second, most of them synced (estimate) | Drain the backlog first | 2 or more |
| No owners: a shared hash table changed by CAS, as in RACE and FUSEE | 3 or 4 round trips a put (their papers) | None | 2, and a cached read still needs 1 to be linearizable |
| A log, index and cleaner for each partition, run by its owner | At most one CAS a put, and about 100 bytes of index | Read its pointers: about 5 bytes a key | 1 with the pages in memory, else 2 |

We chose the third. It is the only one where a cached read needs no round trip and a move waits for no backlog.

## What we added to the plan

The plan aimed at 6 bytes a key in index pages. With caches at 1% of the data the whole budget is 10 bytes a key, so each
byte of index costs a tenth of the cache. Elias-Fano coding of the hashes, and field widths chosen for each page, gave
under 4.6 bytes a key for 8,000 keys of one size (a unit test holds it to that).

The plan had a large value's fragments named in footers and segment tables. We instead made each fragment an ordinary
record that repeats the key, so all of a value's fragments sit under one hash in the index. Lookup, checkpoint and cleaner
then need almost no code for large values. The price is an index entry for each 16 KiB.

The tail keeps full keys, though hashes alone would be about 0.6 bytes a key smaller over the whole data set (estimate).
With hashes only, a checkpoint would have to read back the key of every new record as well as of the record it replaces.
