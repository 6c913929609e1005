# An independent check of recorded requests, at a858e1ad

A model that wrote none of the product ran it, on one busy machine with debug builds. It aimed at bridges (C61 to C66), members that share a process, and the archive.
Most runs used a working copy of bridges from shortly before a858e1ad. **No acknowledged write was lost, and no key's record was out of order.**

## Finds

| Bug | What | Since |
|---|---|---|
| [B640](bugs/B640-bridge-leaves-a-gap.md) | An owner's death during a bridge leaves a gap in the archive | Bridges |
| [B641](bugs/B641-dbsize-miscounts-renames.md) | `DBSIZE` is wrong while keys are renamed | Before 7efdb31b |
| [B642](bugs/B642-empty-machine-cannot-be-repaired.md) | An empty machine of several members cannot be repaired if another restarted | Before 7efdb31b |

## Records checked for linearizability

An event is the start or end of a fault. Bridged batches were read from `INFO` about once a second, so they are lower bounds.

| Load | Build | Runs | Requests | Unknown | Events | Bridged | Waits over 5 s |
|---|---|---|---|---|---|---|---|
| `stutters` | Bridges | 7 | 3,083,609 | 14,011 | 1,124 | 64,140 | None |
| `stutters` | a858e1ad | 1 | 451,942 | 668 | 164 | 19,301 | None |
| `stutters members=4` | Bridges | 4 | 386,492 | 3,687 | 165 | 9,917 | B642 in three. In one, the script kept two machines down for 10 s. |
| The same | a858e1ad | 1 | 155,736 | 357 | 50 | 2,599 | 6.3 s, in a run that took two machines down at once |
| The same | 2c20ec24 and 7efdb31b | 2 | 102,011 | 1,740 | 44 | 0 | B642 in both |
| `suspensions members=4` | Bridges | 1 | 3,164,444 | 19,850 | 178 | Not counted | None |
| `storm`, run by the authors | Bridges | 2 | 2,715,732 | 54,832 | 530 | Not counted | 15 s in one, with lossy links and a full pool |
| The same | 2c20ec24 | 3 | 2,575,682 | 62,665 | 1,289 | 0 | The same in one |

Every group of keys had a valid order, but for two that the checker left undecided. Where B642 struck, the last read of every key and `tenure check` could not be done, so those runs show less. One more such run, which tried every way out, is not counted.

In `stutters`, memory nodes stop for 5 to 50 ms all the time. During a stop, one or two compute nodes are killed or frozen, and the stopped member is killed. In some runs a member then returns with an old or empty disk.
The runs had 3 to 5 memory hosts of 9 to 128 MiB, and some had gateways, leaves, cuts and blackouts. No fault was planted to show that this load would catch a broken bridge. B640 shows that heirs do meet open ones.

## Other loads

A wrapper, which is not kept, made their memory nodes stutter in the same way.

| Load | Result | Bridged |
|---|---|---|
| `rolling` from 513b6629, back, and up again, then `migrate` | 447,040 audited answers and 626,876 through gateways, all right. A check and a backup passed. | 9,926 |
| `sweeps` | 259,811 answers and 186 scans through 57 faults, all right | 5,935 |
| `sweeps full=1` | B641 ended both runs early. It also showed on 2c20ec24 and 7efdb31b, and not on 513b6629. | 15 |
| `folds` | Right, through 7 outages | 13 |
| `messages` | 38,937 published and 8,213 jobs, all right | 8,348 |
| `events` | 384,688 heard, all right | 3,137 |
| `rewinds`, five runs | 97 rewinds of six types under load, all right, through 47 faults of nodes and archivers. B640 refused 3. | 45,663 |

By hand, a rewind restored a flushed database with field deadlines, pending stream entries, a 3 MB value, a set of 50,000 and binary and empty names. It did so with no archiver too.
Sixteen bad times, URLs and settings got clear errors. A flipped bit and a missing object were reported before anything was written. `--match '['` exits 0 and matches nothing.

## Later builds

| Build | Load | Result |
|---|---|---|
| f891e468, with the new disk writes | `stutters` with blackouts | 395,152 requests, 107 events and 10,304 bridged batches, all right |
| The same | `torn_cluster` | Right, through 117 power cuts and 16 backups |
| A working copy with B642's fix | Its script | It passes. Two empty machines are still refused. |
| The same | `stutters members=4`, two runs | 191,198 requests, all right. All 11 repairs succeeded, 10 of them after a second machine had restarted. Keys waited up to 7 s for those. |

## What was read

**C61 to C66.** No way to lose a write or serve a stale one was found. These were followed through the code:

- An heir dies after it has appended a bridge, and the next finds a shorter side log. Its append opens a new run, so it counts only with the root that raises the number.
- The log saves a batch first, an entry lands after its bridge has closed, or a side log is replaced, freed or claimed again.
- A seat restarts, goes back to an old disk, is suspended or moves while a bridge is open or closing.
- Lookups, counts, listings, snapshots and history read while the log is behind.

**M14 and M15.** Marks only say who tries a takeover, so they cannot make an answer wrong. Two ways to wait longer were read, and not run:

- Marks in more than three runs take turns of 1.5 s, two new runs at a time. With over about nine runs that nobody resolves, the last waits over 5 s to be shown.
- A loading partition is marked only if the unheard members could hold a well-placed pair. That misses segments with both copies in one zone, or with one good copy.

## Not run

- Bridges in a really full pool, where they are off, or while members are added or drained, or across zones.
- Hung or full disks, and power cuts beside stutters.
- `wholeness`, `strike`, `slowness`, TLS beside stutters, an archive in a bucket, `tenure costs`, `EXPIRE` in a full pool, and the planner's balance.
