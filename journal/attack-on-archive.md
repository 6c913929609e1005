# An attempt to break the fixes of the archive and the standby

It ran 4745745a and dcf30496. Later commits had no binary, and of those only most of 8df1be20 was read.

## Finds

Each script's control passes.

| | Bug | Showed in | 0.5.0 |
|---|---|---|---|
| B1110 | `--promote --until` leaves a delay, and the next failover drops that much | 3 of 3 | No |
| B1111 | A planned failover passes an archiver's backlog | 3 of 3 | Yes |
| B1112 | `FLUSHALL` ends a promotion | Every run | Yes |
| B1113 | After a clock's step, a promotion hangs, and `status` and the feed claim too much | 7 of 7 | But for the hang |
| B1114 | `--promote --until` drops an archiver's whole break | 3 of 3 | No |
| B1115 | A distant promotion never takes over | 3 of 3 | Yes |
| B1116 | A refused promotion keeps its time for ever | 3 of 3 | No |
| B1117 | A rewind after a loss revives expired keys | 3 of 3 | Yes |
| B1118 | An archiver of 0.5.0 beside new nodes misses a doubt | 3 of 3 | No |
| B1119 | `--promote --delay` takes undated writes | 3 of 3 | Yes |
| No number | A clock that is behind while no archiver runs leaves no gap | 3 of 3 | No |

## What held

| Load | Runs |
|---|---|
| rewind_seconds, also with `--releases`, `--members` and `--fresh` | 8, with 413 rewinds |
| rewind_states, also with faults, pruning and a gateway | 6, with 30 rewinds |
| rewind_races | 3, with 40,306 writes |
| mirrors, with faults and gaps | 3 |
| chains | 3, with 268,984 writes |
| One archive, feed cursor and standby, handed between 0.5.0 and the new binary five times, and rewound by both | 2, with old nodes and with new |
| Exports of 18 collections: plain, overlapping, killed and following, and an import back | 2, to a server and to a cluster of Valkey |
| A lost pack and a restarted archiver: the standby never went back. The run whose log was read had a gap. | 3 |
| Eight freezes of memory and compute nodes: no covered second was given up | 1 |
| The latency of writes under an archiver, beside a frozen memory node: much as with 0.5.0 | 1 |

Not run: any bucket, Redis 6, and transfer/round_trips.py.

## Leads

- Since 8df1be20 the standby sends `Action::Unpack`, which nodes of 0.5.0 do not know. Try a large transaction into a standby that has not been upgraded.
- A flush through a node or gateway of 0.5.0 will still remove a promotion's marks.
- On a cluster that was promoted long ago, `--promote --until now` exits 0 with the old data (`meet_promotion`).
- An interrupted `--promote --until --overwrite` leaves its delay to the unit, as in B1110.
- A follower of 0.5.0 knows no void commits, and may go back. So may a new one, if the logs are read again with no gap.
- A batch that a hung disk held up, and that no archiver has read, may make a rewind say that the time has gone back.
- If the rewind's marks are late, it leaves and names every key that it would restore after a loss or a gap.
- After a loss, a large collection with a bad write is named and never rewound. The manual's table does not say so.
- If an export's staging key is evicted at the last moment, `PERSIST` takes the old key's deadline away.
- `INFO keyspace` on a standby counts its own keys: 257 for 241. That was seen, and `DBSIZE` is right.
