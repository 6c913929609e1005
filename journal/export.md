# A way out: export, and the feed that it follows

Data could enter from Valkey, and leave only as a backup that only Tenure reads. That left no standby region, and no way back from a trial.

## Knowing what changed

| Way | Why not |
|---|---|
| Read the log | Batches merge writes, cleaning drops tombstones, and keeping the log would change the rules for freeing space |
| Notices from the owner's memory, as Valkey's tracking gives | Every crash is a gap, and then a whole partition must be copied again |
| A stream from the collections crate | An append can miss a page, and a batch that is leaving cannot wait for one |
| A ring of fixed size | At 2% of a small pool it is 60 KB a partition, which one busy slot overruns between two polls |
| **Sheets of 512 bytes, kept for a minute** | Chosen. Its room follows the rate of writes, up to 8 MiB a partition |

Only the last was built. The feed is a series of bytes, so a position is one number, and a key of any length needs no special case.

It is extended as a batch leaves, from the saved head. So a batch that fails needs no undoing, and no request pays for it. My first plan began and renewed a feed with ordinary jobs on the head's key.
A costly job reads its key early and writes it late, and would have overwritten what batches added meanwhile: a silent gap. Now nothing else writes the head.

I also meant to store when a feed ends. An idle partition would then need a write every minute, and the cluster's clock. Counting from the partition's arrival needs neither, and only keeps a feed longer.

The head's key was first one byte. Hidden keys that short are not counted, so an heir believed that there was no feed, and the first test through a kill reported a gap.

## Writing

Another Tenure gets what `restore` sends, whose versions void a late write. Valkey has no such guard, so a lost connection ends the export.

It gets ordinary commands. `RESTORE` would be quicker, but streams and fields with deadlines need formats that differ between Valkey and Redis.
`XCLAIM` ignores an entry that is pending and deleted, so each such entry is added, claimed and deleted again.

## Measured

One compute node, Valkey and the tool shared four busy cores; one run. At 30,000 `SET`s of 100 bytes a second the export was 0.1 s behind. A burst of 128,000 a second for 1.6 s put it 0.8 s behind.
A sorted set of five million members took 27 s and 19 MiB, and arrived equal. Mapped files brought `backup` from 800 MB to 25 MiB, and `restore` from 560 MB to 26 MiB, counting only what the system cannot reclaim.

## Left undone

- A gap ends the export. Copying only that partition again needs a list of its keys at the destination.
- A changed collection is copied whole. Following busy large ones needs members in the feed.
