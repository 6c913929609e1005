# B581: after a zone is lost, takeovers feed themselves until it returns

**Found by** a rehearsal of [the evening on separate machines](../where-the-time-goes.md), at 7efdb31b: 24 hosts, 4,096 partitions and 100 million keys of 1 KB. No answer was wrong.

**How it showed.** The lost nodes' partitions were taken within 2.5 s. Then the survivors took partitions from each other for 90 s, even at a quarter of the load, and 36% of the run's requests failed.
Their logs have 57,643 takeovers of marked partitions, 661,000 failed attempts, and 17,864 revoked leases. Each node's link was full of the reads of those attempts.

## Causes

A mark should mean that an heir with better links could serve. Its only guard against load was that some memory node must be silent or failing. While a zone is away, that is always so, for everybody. Three loops then close:

1. **A takeover that lasted 0.3 s marked its own partition.** With logs of megabytes, the first ones took 0.5 to 0.6 s. Up to fourteen other heirs then read the whole log as a trial, which slowed the next.
2. **Each takeover revokes the owner's leases,** which its other partitions share. Until they had named new ones they could not confirm, and so were marked.
3. **The third run of marks covered all the rest.** With two live seats, racing heirs often win one each, and both mark it. A few such marks covered nearly all that a worker had.

The first mark came 0.9 s after the loss. Which loop carried the storm was not separated.

## Fix

M14 and M15. A worker marks a partition only if the members that it hears could not serve it, and one that lacks nothing never marks what it serves.

| Not built | Why not |
|---|---|
| Name the unheard members in the beat, so that an heir can compare | The most general rule, but a beat has no room, and older heirs would ignore it. |
| Limit each worker's trials | Trials that hang, for want of a member, would hold up those that can succeed. |
| Never let a run cover a served partition | A worker that is cut off from one member can have hundreds of runs, and heirs would see three at a time. |

## Results

| | Before | After |
|---|---|---|
| The simulator's evening, 50 ms from its pool: takeovers from healthy nodes, in three seeds | 2, 21, 4 | 0, 0, 0 |
| Real processes, one run each: log lines about marked partitions | 4,206 | 0 |
| Failed requests, of about a million | 459,296 | 5,414 |
| Back at the offered rate | 25 s after the loss, when the zone had returned | After 7 s |
| At full size, one run each: takeovers of marked partitions | 18,286 | 102 |
| Failed requests there, while the zone was away | 17.1 million | 5.3 million |

The real processes were 7efdb31b, with and without the fix: twelve compute and six memory nodes on a busy machine, with `--delay 5ms --bandwidth 100Mbit`, 1,024 partitions, segments of 256 KiB and 800,000 keys of 1 KB.
At 30,000 requests a second, a zone was stopped for 15 s. With 200 Mbit/s and segments of 128 KiB, the old build had only 48 such lines.

**Tests.** `slow_takeovers_from_a_lost_zone_depose_no_survivor` is that evening. The store's `marks.rs` has the first two loops, and `sparing_marks_take_turns_and_cover_nothing_that_is_served` the third.

## What is left

- Heirs still read whole logs: in the storm, a node read about 4 MB for each takeover that succeeded.
- A worker with four or more runs that nobody can serve, such as damaged copies whose partners are away, still marks what lies between them.
- Why 102 partitions were still marked at full size was not traced.
- Marks that are true are still tried by every heir in reach, with no limit.
