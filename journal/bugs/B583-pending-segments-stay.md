# B583: an owner keeps more pending segments than its spares

**Open,** and not traced. No answer is wrong.

One seed of 448 of the simulator's `slow-disks` ended with "space leaked": with one copy and one partition, four segments stayed claimed and unused for 60 s.
The seed was 66, on a working copy between 53501d1a and 1df2b16e, so it cannot be replayed from a commit.

Before that, a disk had stalled for 4 s while the log needed a segment. Its probes were "a batch waited for a claim" and "a claim lost a race".
The guess is that a claim which was given up landed later, beside one that was made ahead of need (S181).

A later search of that scenario with one copy, from seed 0, passed 307 seeds of 307.
