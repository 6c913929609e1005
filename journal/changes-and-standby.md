# A feed of changes, and a standby that lasts

## The problem

Tried as a new user would, `export --follow` could not resume. After a break of a minute the standby had to be emptied, which leaves no second copy for hours, and it could hold part of a transaction.
Nothing could feed billing or analytics. [The archive](archive.md) already had every saved batch, so both [the feed](../docs/changes.md) and [the standby](../docs/standby.md) read only that.

## The roofline

A follower must read and decompress each write once. The standby must also store it once, less whatever a round merges, and each slot that has changed needs one atomic request.
With 16,384 slots and a commit each second, that is at most 16,384 requests a second while it keeps up, whatever the rate of writes. The lag cannot be under the archive's: a poll each second, a commit each second, and a second that has ended.

## Large collections

Any collection of over about 1 KB has pages, and a batch has only its head and the pages that changed. The costs here are arithmetic.

| Option | Why not, or why |
|---|---|
| Name the key, and read it from the first cluster | The first design. The feed would give no saved state, the standby could not be delayed, and both would need that cluster. |
| Write the pages into the standby as they are | The cheapest. But the standby ends keys and fields by its own clock, and frees their pages. A late renewal would then bring a head with no pages. |
| Keep all pages, and pass each state on whole | A stream of 100,000 entries that gets 1,000 batches a second would print 100 million entries a second. **Kept for small ones, and as the standby's fallback.** |
| Keep all pages, and pass on the difference | **Chosen.** Only the pages that were written are compared. |

**Wrong guess.** A changed entry was taken to lie always in a head, a run or a leaf that was written. The collections' model test failed at once: a long value is replaced in its own page, and its entry stays. A written page that nothing else explains now starts a walk of all keys.

The pages are rebuilt from the archive at each start, and only once a change needs them. A database beside the cursor would start sooner, but is a second stored format, and the standby would then depend on one machine's disk.

## Where the standby keeps its place

| Option | Why not, or why |
|---|---|
| A cursor key in each slot, watched by its transaction | The first design. `WATCH` cannot be pipelined across slots, so it takes two round trips for each of 16,384. `DBSIZE` would count those keys, also after a promotion. |
| One position, saved after each round | A restart with a shorter round takes some keys of a slot back, and not others. |
| One position, and the round's end saved before it (H18) | **Chosen.** It costs one more write for each round. |

The fence (H20) is then only a version, which needs no stored key. Versioning each key, as a restore does, would have doubled the requests, and cannot be atomic.
That took one new command in two forms. `TENURE.APPLY` reads nothing, as a `SET` does. `TENURE.MERGE` reads the few keys that it patches or moves.

## When a line has been taken

| The cursor is saved once the lines are | What a crash of the consumer loses |
|---|---|
| Written to the pipe | Up to 64 KiB in the pipe, and the reader's buffer |
| Read from the pipe | The reader's buffer |
| Read, and a later line has been read too (H17) | **Chosen.** Nothing, if it finishes each line before it reads on. Others keep the cursor themselves. |

## Bridges

A check by a model that wrote none of this found that the feed skipped states which had been acknowledged from a bridge ([B691](bugs/B691-feed-skips-bridged-states.md)). Batches are merged in three places: as the log catches up, in a side log's entry, and by an heir.

| Option | Why not, or why |
|---|---|
| Catch up in runs in which no key repeats | It mends only the first place. Under a hot key the log would take one batch for each that was bridged, and the next write would wait about as long for that. Not built. |
| Keep every state in the side logs too | An heir would have to append several batches under its first root. Not built. |
| While there are readers, a key's second state joins no bridge (H21) | **Chosen.** It covers all three. A partition with a hot key then gains little from bridges while an archiver runs. What that costs an evening was not measured. |

What is still merged is marked, and told as a gap. The simulator's drill `history` now asks for every write that was answered before its key's next was sent. With the rule broken it noticed at its seventh seed, and with it 300 seeds passed, 4 of them with a gap.

## Measured

`scripts/measure-history.py`, at 100,000 writes of 100 bytes a second to 400,000 keys, before H21. Both clusters, the load and the tools shared four cores of a busy machine, with the dev profile and all data in RAM. Times are hints.
Each run has joins and a kill in both clusters, and kills the archiver and both followers.

| Break | Caught up in | Then behind by | Missed, out of order, or different on the standby |
|---|---|---|---|
| 15 s | Not in the 30 s allowed, beside a compiler | | Not reached |
| 10 s | About 20 s | 2.3 to 4.2 s | None of 10 million writes |
| 60 s | 104 s | 1.5 to 3.6 s | None of 31 million |
| 300 s | Not in the 480 s allowed: 33 s behind after 470 s | | Not reached |

The cores were full. While both followers caught up, the first cluster and its gateway took 2.0 of them, the load and the consumer 0.5, the feed 0.4, the standby's cluster 0.7, and its writer 0.24. The standby then gained only 0.2 s in a second, and about 0.9 s once the feed was level.

## Catching up

The cores were only part of it. A round ended with each fetch of a few commits, and at 128 MiB of all that it had been given, since a value kept its whole block in memory.
So after a break, the standby's cluster was sent most writes again, at the price of live ones.

| Option | Why not, or why |
|---|---|
| Write partitions side by side | Sixteen jobs did so already. |
| Read the next round while one is written | It saves no work, and the cores were full. It would help where few keys repeat. Not built. |
| Copy values out of their blocks, count only the last states, and go on while the archive has more | **Chosen.** A round still ends once it has taken 2 GiB, so that a kill loses little and the lag is seen to fall. |

Two runs with a break of 300 s, on five cores that compilers and tests shared, while the host withheld up to a third of the time:

| Writes a second that the load reached | Caught up in | Then behind by | Missed, out of order, or different | Gaps |
|---|---|---|---|---|
| 88,900 | 114 s | 5.6 to 9.5 s | None of 48 million | 0 |
| 72,000 | 96 s | 2.4 to 5.3 s | None of 37 million | 0 |

**Both fail the script's limit of 5 s, and neither reached 100,000 a second.** The old build was not run beside them, so they do not show how much the change gains by itself.
The writer took 443 MB early in the first catching up. Its one thread that merges is now the limit, mostly in cache misses on keys.
The script's 400,000 keys fit in one round, which is the best case. `--keys` sets more, and has not been run.

## Breaking the rules

H19 is broken by the archive's model. The simulator does not run the tools, so H17, H18 and H20 were broken by [a patch](../experiments/break-the-followers.patch), for the tests of real processes.

| Broken | Noticed by the earlier tests, in two runs | By the two new ones, in one |
|---|---|---|
| H17: the cursor is saved without waiting for the reader | Both | |
| H18: a slot is written key by key | Both | |
| H18: the next writer ignores an unfinished round | Neither | Yes |
| H20: a writer does not check that the state names it | Neither | Yes |
| H20: a new writer ends no fence's version | Neither | Yes |

A writer that is paused at random is nearly always asleep between requests. The new tests hold a chosen request in a relay. Each passed 20 times of 20 on busy cores.

## The test that failed once in 20

The tests of real processes had run 20 times, 24 at once on four cores, and one run of the feed's and standby's tests and one of the archive's had failed. The node that served the test's own client was taken for silent and replaced, and so closed its connections, [as it must](../docs/internals/connections.md).
The tests were wrong to count on an any-key port. Their clients now use a gateway, with the same assertions and faults.

A repeat of that overload was stopped early, since the machine was far slower still. 76 runs passed, and no connection was closed. The other 41 that had begun were cut off, many of them after 240 s. Two failed:
one in `init`, which a memory node did not answer in time, and one whose rewind exited before it wrote. That rewind's only `--cluster` node had just been declared dead; its error was not kept, so this is not traced.
The five slowest tests then passed once each, three at a time.

## Not done: one mechanism

`export --follow` still reads the stored feed (S40). It is now only the way to leave for another server, and the manual sends standbys here.

Serving it from the log would take:

- a reader for each node, as the archiver has, which gives the export the names of changed keys. The export's reading and writing of those can stay;
- an answer to gaps. The stored feed survives any move, and has room for 8 MiB of names in a partition, while the log must keep whole values. After a gap, an export would have to find the keys that were deleted meanwhile, and [pruning a destination has lost data before](export.md#why-it-was-dropped). So a gap should end the export, as it does now;
- then deleting the store's feed, its drill, and its part in each batch. Owners must still clear away the feeds that earlier releases have left, and serve or clearly refuse an earlier release's export.

What must hold first:

1. Evenings at full rate and full size leave no gap, many times over. Otherwise a long export would end more often than it does now.
2. A first copy at `--rate` can run beside the reading of the logs without one.
3. The log tells which writes no command caused, as the feed does for hashes whose fields expire (S49), or the export is shown to be right without that.
