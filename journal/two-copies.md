# Two copies

## The problem

With one copy, a lost memory machine lost its keys, and one that was merely down stalled most pipelined clients on healthy keys too. A
node that came back on a disk 50 ms old, as its owners died, lost acknowledged keys in 7 tries of 23 while `status` said all was well.
[old-disks](old-disks.md) had tried to *notice* such a disk, and needs a witness that survives. With one copy there may be none.

The rules (C1 to C13 in [docs/internals/copies.md](../docs/internals/copies.md)) were fixed, and model-checked at small sizes, before any code. This entry is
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

## Keeping free space even

At first a partition left its seats only when one had under 4% free. By then the roomy node had no partners left. Now each node is due
a share of new copies by size and free space, and a partition gives up a seat by a fixed draw against that share (`space/shares.rs`).
One run each, with 3 compute nodes, 16 partitions and values of 8 KB, on a busy machine:

| memory nodes, MiB | the rule allows | stored at `OOM`, before | after | cuts, before | after |
|---|---|---|---|---|---|
| 96, 96, 96 | 144 | 132 | 134 | 0 | 7 |
| 64, 128, 192 | 192 | 149 | 182 | 21 | 15 |
| 96, 96, 96, and 768 added | 288 | 140 | 273 | 21 | 196 |

With 60 MiB overwritten three times on three nodes of 96 MiB and an added fourth, the fourth ended 2% used before and 85% after, against
76 to 84% for the others. The price is in an even pool under steady cleaning: with 101 MiB on three such nodes, cuts rose from 69 to
223, while about 13,000 segments were freed. Bytes written to the pool did not rise (894 and 852 MiB).

The other ways were judged on paper:

| way | why not |
|---|---|
| Always the two emptiest nodes | Free space is sampled, so the pair would change with nearly every segment, and all workers would pick the same two. |
| Leave a seat when it is some points fuller than another node | An added node gets nothing while the pool is nearly empty, and a large one is found too late. |
| In plain proportion to free space | Cleaning keeps busy nodes at about 8% free, so an empty one among twenty would be in three pairs of four. Hence the cap at twice its share. |
| Give added nodes seats | Placement would need an agreement of its own, and stored segments would still stay where they are. |

## What failed

- The replay point at the end of a closed run named a segment that cleaning then freed, and `check` reported a ghost. Such a position
  now carries no copies.
- Claims that a silent node never answered left orphans of the owner's *own* epoch, which the old sweep would not touch. The owner keeps a list of them.
- A deposed owner that only appended never looked at its lease word, and could outrun its heir's re-stamp for ever. Every append now carries a confirmation.
- A full pool answered `TRYAGAIN` for ever and never `OOM`. The first guess, batches that traded one pair's last segments for another's, was
  only part of it. A partition's few victims lay on three pairs, so its cycles gained nothing, ran the reserve down and then failed, and each
  try counted as a sign of room to come. A starved pair is now cleaned only if that frees a segment, and a second try promises nothing.

## Not done

- An added member gets no seats until another departs, so it takes no share of roots and confirmations. Nor does it get reads of values that
  are never written again.
- Pools of one copy do not balance: spreading a partition there would make its keys wait for more nodes.
- Free space is kept even by node, not by zone. When only one zone has room, both copies go there.
- Balancing was measured on at most four memory nodes, and not for its effect on throughput.

## What the second copy costs

At 0bfba13, on 16 cores, where both copies share one disk. Three alternating runs; the host withheld CPU time in the first, and a little in the second.

| | two copies | one |
|---|---|---|
| Saturated, multiplexed, million a second | 1.81, 2.16, 2.80 | 2.16, 2.52, 3.01 |
| Saturated, pooled, thousand a second | 323, 486, 564 | 484, 479, 589 |
| `GET` p99 at 400,000, multiplexed, ms | 25, 6.1, 2.5 | 5.8, 3.4, 1.8 |
| The same, pooled | 426, 54, 1.7 | 2.4, 5.5, 1.5 |
| Pure writes, thousand a second | 227, 225, 248 | 380, 405, 435 |

On a quiet host it costs 7% when multiplexed, 4% when pooled, and 43% of pure writes. It suffers far more from a starved one, since each
request waits for the slower of two nodes. At 8ed6c9f it cost a third when multiplexed (1.58 to 2.04 million against 2.72).

**The first build seen to pass the `pool-faults` workload** is 8ed6c9f with growth off, as the next commit has it: longest wait 161 ms, and no wrong answer in 8.8
million. fcca0fa gave no wrong answer either, but ran on an overloaded machine and missed the latency limits.
