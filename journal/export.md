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

Another Tenure gets what `restore` sends, whose versions void a late write. Valkey has no such guard, so a connection that is lost with a write unanswered ends the export.

It gets ordinary commands. `RESTORE` would be quicker, but streams and fields with deadlines need formats that differ between Valkey and Redis.
`XCLAIM` ignores an entry that is pending and deleted, so each such entry is added, claimed and deleted again.

## Measured

One compute node, Valkey and the tool shared four busy cores; one run. At 30,000 `SET`s of 100 bytes a second the export was 0.1 s behind. A burst of 128,000 a second for 1.6 s put it 0.8 s behind.
A sorted set of five million members took 27 s and 19 MiB, and arrived equal. Mapped files brought `backup` from 800 MB to 25 MiB, and `restore` from 560 MB to 26 MiB, counting only what the system cannot reclaim.

## Carrying on

**Built, and dropped before any release had it.** [The patch](../experiments/export-carries-on.patch) has the code.

A gap or a lost connection ended the export, and the next one needed an empty destination. So one reset connection left a team with no standby for as long as a full copy takes.

After a gap, the feed begins anew first. Then the destination's keys of that partition are listed, those that the cluster lacks are deleted, and the partition is copied.
Valkey cannot list a range of slots, so it is scanned whole. My first draft listed another Tenure by the source's partitions, which is wrong whenever their counts differ. The test has 2, 4 and 64.
`--resume` is a gap in every partition.

| After a lost connection to Valkey | Verdict |
|---|---|
| Connect and send again | Wrong. In the test, the lost connection's `SET` lands after a later one |
| Guard each write with a script and a generation key | Needs a key in every slot, which applications would see. Not built |
| `CLIENT KILL` by a remembered id | After a restart that id is another client's. Not built |
| **Name the connections, and kill those of that name** | Chosen. A restart is noticed before anything is killed |

It still exits by itself after a minute out of touch, and when the destination restarts. I had meant to carry on through everything. But a standby is put to use just when its source is cut off,
and an export that returned would delete all that the applications had written since. So that step is the operator's.

### Why it was dropped

Outside testing lost data with it in three ways. Each comes from deleting keys at the destination on the source's word alone.

| Bug | What happened | What it would take |
|---|---|---|
| [B356](bugs/B356-a-loss-empties-the-standby.md) | A loss at the source looked like lag, and the standby's last copy of 1,641 keys was pruned | Telling a loss from lag |
| [B357](bugs/B357-a-replaced-export-overwrites.md) | A frozen export woke after another had resumed it and cut over | A fence at the destination |
| [B362](bugs/B362-resume-empties-another-server.md), [B366](bugs/B366-resume-refused-after-failover.md) | The token named an address, and not the data behind it | A mark at the destination |

## Left undone

- A gap ends the export.
- A changed collection is copied whole. Following busy large ones needs members in the feed.
