# Two copies

## The problem

With one copy, a lost memory machine lost its keys, and one that was merely down stalled most pipelined clients on healthy keys too. A
node that came back on a disk 50 ms old, as its owners died, lost acknowledged keys in 7 tries of 23 while `status` said all was well.
[old-disks](old-disks.md) had tried to *notice* such a disk, and needs a witness that survives. With one copy there may be none.

The rules (C1 to C13 in [docs/copies.md](../docs/copies.md)) were fixed, and model-checked at small sizes, before any code. This entry is
about the choices that they left open. The other designs were judged on paper:

| design | why not |
|---|---|
| Mirrored pairs of whole memory nodes | A node that was away must be caught up by copying, and until then writes have one copy. |
| Three copies, two acknowledgements | The best tail, for half as much memory again. |
| Second copy on disk only | Halves the memory, and fits the same rules. A later step. |

## Choices

**Where the seats live.** Format 2 had one root word for each partition in a fixed table, with no room for three seats of a few hundred
bytes, and a seat must be able to move to any member. Each member now has a seat table in ordinary segments, found through a small index.
A migration can then make room without moving data.

**Which members are a partition's seats** is a pure function of the directory: a ring, and for each departure a deterministic deal of its
seats in eight pieces. Storing the placement would have needed its own agreement. The ring also answers how likely two losses are to share a segment:
2/(*n* − 1), where random pairs would make it nearly certain.

**A cut is two roots**: one closes the run, the next opens a new one. I first meant to write only the second, as C7 allows. But an idle
partition whose node restarted then needs a segment just to make its seat trusted, which a full pool cannot give (S10). With a closed run
as a state of its own, takeover, restart and a full pool all allocate nothing, and the next append opens the run.

**The saved position** that C6 wants in each batch is a count in the marker (`unsaved_batches`), not a position. One batch is in
flight at a time, so it is 0 or 1, and record formats did not change. The "empty batch" of a quiet log is a re-stamp of the marker that
nobody waits for.

**Slow or dead?** A fixed timeout cuts every log when the shared disk stalls, which is the worst moment to do so. A copy is judged only
against its partner: after 15 ms both get a CAS that changes nothing, and one lags if it is silent for four times as long as the other
took, and at least 60 ms. A read would not do as the probe, because a node whose disk hangs still answers reads.

**Revoke and promise go in one frame.** A connection's mutations apply in order (S1), so C3's "revoke, then promise on the very bytes" costs one
round trip and not two.

**Any higher epoch on one seat deposes the owner**, though it may still hold two. Going on would be safe, but it leaves the partition
unable to spare a node, with nobody whose job is to mend that.

**Marks travel in beats, not in seats.** Marking a seat is a synced CAS for each partition, at the moment when a worker is in trouble.

**Pools of one copy run the same code**, with a quorum of one in one. Only they keep S15's notes (`pool/src/witness/`).

## What failed

- The replay point at the end of a closed run named a segment that cleaning then freed, and `check` reported a ghost. Such a position
  now carries no copies.
- Claims that a silent node never answered left orphans of the owner's *own* epoch, which the old sweep would not touch. The owner keeps a list of them.
- A deposed owner that only appended never looked at its lease word, and could outrun its heir's re-stamp for ever. Every append now carries a confirmation.

## Not done

A member that is added to a pool gets no seats until another departs, and takes writes only when the others are nearly full.
