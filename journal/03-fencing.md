# Fencing a paused owner with only read, write and CAS

## The problem

An owner can be paused at any instruction for any time, and its verbs can arrive arbitrarily late. When it wakes it must
not write, must not answer from its cache, and must not follow an old pointer into space that now holds something else. The
memory node cannot help: it has no idea of owners, and no verb is conditional on another.

## Options for writes

| option | why not |
|---|---|
| Plain write of the records, then a CAS on a tail word | The CAS fails but the write lands. There is no moment after which that space is safe to reuse. |
| Slabs updated in place by CAS | No cleaner. But an uncached put takes two round trips, and a paused owner's CAS on an unchanged value still lands. |
| Check the lease, then write | The pause can come between the two. Durability would depend on clocks. |
| Ownership in etcd | A second system to run, and a fence in the pool is needed anyway. |
| **The append is the CAS**, from `marker, zeros` to `records, next marker` | Chosen. The successor replaces the marker, and no clock is involved. |

These were rejected by argument, not by measurement. The chosen one costs 64 bytes of markers an append, and needs free
space to be zero.

## Options for freeing

Zeroing is the one thing that a CAS does badly: comparing a whole dead segment means sending it. So a free is a CAS of the
header to "condemned" followed by one plain write, and nobody may reuse the segment until that write has landed or the
memory node has restarted. A crash between the two strands the segment, so a worker has at most 64 in that state.
The first cap, four, [made freeing the limit on writes](04-space-and-cleaning.md#what-failed). The total is
[bounded in another way](stranded-space.md).

We considered keeping the headers in a table of their own, which one verb could read whole. The write would then have to
be two, in order. We kept the headers in the segments and sample them instead; a sample of a few hundred gives the fill to
about one percentage point, and the same reads find free segments and orphans.

## Options for reads

Checking the root on every read costs a round trip, which throws away the cache. So reads rest on a lease, renewed by
reading a word, which needs no sync. This is the only place where time matters, and only the rate of clocks.

## Decisions in the code

**One batch in flight for each partition.** Pipelined appends would save up to one commit of latency on a busy partition.
With one in flight, settling a lost reply is "send the same CAS again, then compare the bytes", a batch is atomic for free,
and more writes combine. A worker has many partitions, so the memory node's journal stays busy.

**Handover is signalled through the pool**, by an offer word beside the root, and not between peers. It works when compute
nodes cannot reach each other, and it costs up to a millisecond of polling in the pause.

## Holes that we found in the rules

1. *A receiver that trusts any root naming its lease.* Its own earlier takeover, given up as lost, can land late and produce
   exactly such a root; it would then serve without waiting while the old owner still answers reads. The model check found
   this, and so did writing the code. Roots now say whether a giver wrote them (`S14.handed` in the simulator).
2. *Settling a lost append by looking for its records.* A successor can write identical records at the same place, for
   instance when two clients increment the same counter. The comparison must include the marker or link, which holds a stamp.
3. *Work that outlives an accepted loss.* After an operator restores an old disk, a worker's queued frees and its sweep
   would judge by a history that no longer holds, and free segments that the restored roots need. Frees are dropped when
   their memory node is refused, and a sweep needs a valid lease.
4. *An unreadable record in the inherited log.* If a checkpoint kept the older entries under the same hash, a read would
   return an old value instead of an error. They are dropped with it.
