# Folding: losing a zone, and writing on

## The problem

Nine memory nodes in three zones lost one zone, under 20,000 requests a second of which 35% were uniform puts. In a pool of three times the data every put soon failed, and the cleaner moved 31 GB in a store of 0.63 GB.
At 3.75 times, requests still waited over 5 s.

Two thirds of all segments had a copy in the absent zone. Cleaning one freed a segment on one node, and wrote its survivors to two. So a victim that was more than half live lost room, and the cleaner took it all the same.
It also copied stored values because of a failure, which breaks a promise ([B68](bugs/B68-outage-copies-values.md)).

## Options

| Option | Verdict |
|---|---|
| Count a survivor twice when its victim has one copy in reach | Always gains, on paper, and is a few lines. But values still move, and a timer must still decide when that is allowed. |
| Copy survivors to one node, and give them a second copy on the return | Acknowledged values have one copy meanwhile. |
| Point the index at the new copy, and keep a map back to the absent one | Reads stay at one round trip. But the map is needed just when the new copy's node has died, so it needs two copies and a cleaner of its own. |
| A second pointer for each key | Every index grows by half, for a rare state. |
| **Keep the pointer, and pack the copy in reach behind a table of contents** | Chosen. |

The earlier analysis had rejected this family because "a record's check depends on its place". It does, but the place is a generation and an offset, not an address. A record can lie anywhere and keep them.
So the index and the absent copy are untouched, the contents die with the copy that they describe, and wrong contents can only make a read fail.

## What follows from it

- **The contents are not cached.** A cache could be stale when a binder's segment is used again for the same records. Bulk reads fetch each binder's contents once; a client's uncached read pays one more round trip.
- **A segment may be split over binders,** as rows of the table that share the other copy. Whole copies that are 60% live would never fit two to a binder.
- **So a victim is one member's segment, not a row,** and frees are reckoned by copy.
- **Bad copies are remembered by copy too.** Keyed by row, a finding about the absent copy would have vanished when the other was folded.
- The three timers that decided when values might move are gone, and the simulator's check that none does has lost its exception.

## Measured

One run each, with debug builds on three cores of a busy machine: 483,000 keys of 1 KB in a pool of 3.75 times that, and the zone killed.

| | Files | Outage | Failed | Longest wait | Cleaned | Moved to other nodes |
|---|---|---|---|---|---|---|
| Before | On a shared disk | 80 s | 4,238 | over 5 s | 3.3 GB | 261 MB |
| Folding | In memory | 70 s | 0 | 142 ms | 1.0 GB | 0 |
| Folding | In memory | 230 s | 0 | 161 ms | 5.7 GB | 0 |
| Folding, with the zone frozen | In memory | 215 s | 0 | 391 ms | 5.3 GB | 0 |

The longest wait is the takeover's. The last two runs put over three times as many values as there are keys. The first row's disk was slower, so compare its bytes rather than its waits.

With [steady cleaning](steady-cleaning.md) and the files on a shared disk, 449,000 keys (462 MiB, where `status` allows 460) lost a zone for 200 s. No request failed, with the zone killed or frozen, and the longest wait was 446 ms.
With 483,000 keys, which `status` calls too many, 127 puts of 1.5 million got `OOM` while the machine had three runnable threads for each core, and 958 with a draft of that change. On a quieter machine none did, before the change or after, in one run each.

## Below the rule

Folding alone did not spare reads in a pool of three times the data. Each put makes garbage, so some room always trickled back and the pool was seldom called full. Puts waited a second each, and the reads that clients had
pipelined behind them timed out: 337,540 requests in 110 s.

A long wait cannot be the only sign, since a flood of puts waits in any pool, and must not get `OOM`. So a worker also requires live records to fill 87% of its members (C22).

| Attempt | Pool, times the data | Unanswered | Longest `GET` |
|---|---|---|---|
| Refuse after a wait of 0.8 s | 2.9 | 166,077 | over 5 s |
| After 0.2 s | 2.7 | 344,175 | over 5 s |
| After 0.4 s, with the fill counted rightly | 2.6 | 0 | 0.7 s |

**Wrong guess.** That the wait was too long, and then that the cleaner had taken the whole core. A debug line showed a fill of 43% in a full pool: it counted a segment for each row of the table, and folded rows share theirs.

**A pool that was 59% full refused puts.** Far members are tried once a shortage has lasted 0.3 s, but any gain of the cleaner starts that count again, while a put's 0.4 s run on. So a partition whose neighbours were
full could be refused beside four empty members. On busy cores, `one_partition_alone_goes_beyond_its_neighbours_once_they_are_full` met this in 4 runs of 180, and failed each time. Now nothing is shed while a far pair
has room: it met the case in 10 runs of 180, and passed them all.
`exposed_bytes` had the same fault. In the last run every error was an `OOM`.

## The rule and `status`

`status` warned about 3% before the manual's rule did, since it counted replaced records, reserves and rounding. In the pool above it now allows 472 MiB of records, and the rule 461 MiB of data.

With release 0.4.0 and 483,000 keys, which are 487 MiB, a zone was away for 210 s, with files in memory. Frozen, it failed no request, and the longest wait was 436 ms.
Killed, 74 puts got `OOM` and requests waited up to 3.4 s. The two ran at once, and that one's compute nodes shared their core with the other's memory nodes. Alone, an earlier build failed none in 150 s.
