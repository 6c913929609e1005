# An independent check of recorded requests, after d3c8e09c

A model that wrote none of the product ran it, on four cores of a busy machine, with debug builds and two copies on disk. Two or three loads ran at once.
It aimed at briefings and the pace of moves, relays, the memory node's new writes, rounds of frames, batches that cross segments, the fixes of B641 and B582, the feed and the standby.
**No acknowledged write was lost, and no key's record was out of order.**

## Finds

| Bug | What | Since |
|---|---|---|
| [B691](bugs/B691-feed-skips-bridged-states.md) | `tenure changes` skips acknowledged states that were bridged | The feed. Now fixed. |
| [B690](bugs/B690-full-pool-stops-taking-expire.md) | A full pool can stop taking `EXPIRE` for good | B529's fix |

Two smaller things in the feed were seen once. With `--resync`, the lines that follow a gap in one commit came before its `gap` line. And a copy after a gap had the time at which the gap began, 29 s before its contents. Both are fixed.

## What is promised, and what checks it

| Promise | Checked by | Result |
|---|---|---|
| An acknowledged write survives any compute crashes, restarts of memory nodes, and one old or empty disk | Every `storm`, which ends by reading each key, and `tenure check` | Held |
| It survives a loss of power | `torn_verbs`, `torn_cluster` | Held |
| Each key is linearizable; transactions and scripts are atomic; `WATCH` misses nothing; a refusal changed nothing | Every `storm` | Held |
| Keys wait at most 5 s | Every `storm`'s probe, and the audit | Two longer waits, [below](#waits-over-5-s) |
| A connection's commands on a key keep their order | `pipelines`, `order_chaos`, `slow_moves`, `hot_reads` | Held |
| A gateway applies each write once, and a write that was given up never undoes a later one | `storm cross=1`, `impatience`, `waits` | Held |
| Joins and leaves cause no errors | `slow_moves` | Held |
| A fleet upgrades from 513b6629 and goes back, under load | `rolling`, and `handovers` with both releases | Held |
| `DBSIZE` counts each partition at one instant | B641's script, `sweeps full=1` | Held |
| Messages come once and in order; a rewind gives the chosen second | `messages`, `rewinds` | Held |
| The feed has every saved state, whole and in order, and tells of gaps | `feeds` | Held, once B691 was fixed |
| A standby holds no part of a transaction, never goes back, and takes no late write once promoted | `feeds`, and five promotions beside a paused process | Held |

A client's record cannot show that no value is copied, that other keys are unaffected, or that a client's memory is bounded. Wrong clocks, pools of one copy, full disks, zones, buckets and `--delay` were not exercised.

## The manual

Steps 2 to 5 of [the production guide](../docs/production.md) were followed on loopback, with TLS and without systemd, and then `costs`, `backup`, `check` and `migrate`. All worked as written.
Every metric and field of `status` that the page on monitoring names exists. Four metrics had other names than it implied, and the advice for `OOM` relied on `EXPIRE`. Both are corrected.

## Records checked for linearizability

These builds were merges of unfinished work, and no commit of the project. An event is the start or end of a fault.

| Load | Seed | Requests | Unknown | Events | Handovers | Bridged |
|---|---|---|---|---|---|---|
| `handovers`, through the pool | 1 | 951,030 | 1,172 | 156 | Not counted | 6,836 |
| The same, with a gateway and hashes of 8 bits | 2 | 1,335,351 | 14,752 | 295 | 1,553 | 0 |
| The same, with ambushes and old disks, twice | 3 | 561,007 | 1,303 | 554 | 3,266 | 10,730 |
| The same, with large values, and cuts between compute nodes | 4 | 857,336 | 2,444 | 249 | 326 | 5,825 |
| The same, where half the starts run 513b6629 | 5 | 212,505 | 239 | 269 | 613 | 0 |
| `handovers`, briefed, with ambushes, old disks and hashes of 8 bits | 6 | 1,148,232 | 10,823 | 209 | 1,996 | 6,308 |
| The same, with segments of 8 KiB and two gateways | 8 | 897,256 | 3,668 | 295 | 792 | 8,620 |
| The same, with `members=4` and the smallest cache | 9 | 1,140,142 | 25,197 | 228 | 2,069 | 2,393 |
| `stutters`, with segments of 8 KiB, spoilt disks and blackouts | 7 | 639,339 | 11,081 | 259 | | 4,175 |
| `storm cross=1`, twice; 1,673 writes were abandoned | 11, 12 | 1,081,875 | 8,263 | 1,257 | | |
| `storm`, with TLS and a gateway | 13 | 198,007 | 330 | 463 | | |
| `storm` with relays, which changed 52 times; 17 million more requests for the hot key | 21 | 78,974 | 174 | 125 | | |

Every group of keys had a valid order, but for one that the checker left undecided.

**The first five rows were meant to test briefings, and did not.** The giver's end ran only at the debug level of its log, which its author then found. Nothing in the load showed it.
One more run, with 2,055 briefed handovers, has no verdict, because its folder was deleted too soon. Seed 6 is its repeat.

### Waits over 5 s

- **6.7 s, in the first run of seed 3: not explained.** A memory node was down and then loading, while an owner was frozen for 3.2 s and a leaver was killed. Nobody took over from the frozen one.
  Handovers took over a second each just then, and the load's own steps were seconds late, which suggests that the shared disk had stalled (K21). Nothing measured that. In the second run a probe saw no sync over 0.63 s, and the longest wait was 2.4 s.
- **5.1 s, with seed 7.** Two memory nodes had just been killed together, and one came back empty. That is outside the promise.

## Other loads

| Load | Result |
|---|---|
| `rolling`, from 513b6629, back and up again, twice | 1,507,281 audited answers and 1,314,309 through gateways, with 18 faults. The longest wait was 2.7 s. A third run was given too few seconds to finish. |
| `torn_verbs` | 516,197 writes through 55 cuts. With syncs of either file ignored, it failed at once. |
| `torn_cluster`, twice; `stalls` | 193 cuts and 20 backups |
| `feeds`, three runs | 28,705 steps through 68 faults and a gap: 23,737 compared in the feed, and 3,627 reads of the standby. A fourth run found B691. |
| `impatience`, `waits node front` | 263,082 answers with 550 given up; 900 abandoned writes, of which 822 never ran and 78 ran in time |
| `hot_reads`, `pipelines`, `slow_moves`, `order_chaos` | 833,172, 408,721, 78,314 and 52,141 answers |
| `sweeps full=1`, `messages`, `rewinds` | 36,629 answers through 28 faults; 39,137 messages; 20 rewinds |
| `sweeps`, `events`, `forwarding`, `wholeness` | 118,250 answers through 28 faults; 479,704 events heard; 43,910 reads; 283,200 requests and 6 repairs |
| `gateways`, `strike`, `cuts`, `folds`, `few_hash_bits`, `damage_verbs` | Right, once each |
| The outside scripts of B500 to B529 | 25 of 27 passed. B508 showed, and is open. B506 needs a build of 65813d0e, which was not at hand. |
| Ten bad settings for `changes` and `standby` | Nine got clear errors. `--match '['` exits 0 and matches nothing. |

With three gateways that increment one key, 35 to 64% of the writes are now doubted, where none was (S22). On this machine that was no slower.

## On the frozen builds

| Build | Load | Requests | Unknown | Events | Result |
|---|---|---|---|---|---|
| f344ca0e | `storm cross=1`, 150 s, seed 31 | 448,725 | 4,572 | 720 | Right, with 1,051 writes abandoned. The longest wait was 4.1 s. |
| The same | `handovers`, 150 s, seed 32 | 397,983 | 753 | 410 | Right. 1,653 of 1,909 handovers read no index from the pool. |
| The same | `feeds`, seed 5 | 10,160 steps | | 21 faults and a gap | Right, but for 5 steps left out (B691) |
| 4084d175, CI's own build | `stutters`, 60 s, seed 33, segments of 8 KiB | 355,552 | 3,364 | 145 | Right, with 4,382 batches bridged. The longest wait was 2.6 s. |
| The same | `storm cross=1`, 60 s, seed 34 | 164,975 | 1,766 | 286 | Right, with 549 abandoned. 2.7 s. |
| The same | `torn_cluster` | 39,215 | | 121 cuts | Right, with 11 backups |
| The same | `feeds`, seed 6, asking for every step | 8,250 steps | | 11 faults and a gap | Right |
| The same | B691's script | 970 | | 15 | No value is missing |
| The same | `feeds`, seed 7, with memory nodes that stutter | 9,744 steps | | 19 faults and a gap | Right |
| The same | `rolling`, from 513b6629, back and up again | 803,980, and 445,731 through gateways | 140 | 9 faults | Right. 1.7 s. |
| The same | `handovers`, seed 35, segments of 8 KiB, two gateways | 418,955 | 4,487 | 328 | **Failed, by its settings.** See below. |
| The same | That, with `large=20000` | 1,062,822 | 3,992 | 282 | Every answer was right. **It failed on waits of 10 s,** by a fault of the load. |

- In the first of those two, 16 groups had no valid order. Segments of 8 KiB limit a value to 64 KiB, and the seed chose values of up to 100 KB. The checker's model has no such error inside a transaction or a script. It explains ten groups at most, and all ten stopped at that error.
- In the second, two faults each started one node again, so a process ran that the load took for dead. The probe does not follow `MOVED` to such a node, and the three waits that were printed were all for that. The load now starts a node only once.
- With that mended, `handovers` passed on the same build: 1.1 million requests, through 309 events.
