# B196: a key was read 60 ms past its deadline

**Found by** the simulator, with seed 94001228 at ac7bf93c, where clocks were at most 50 ms off.

**Cause.** The product's. A worker remembered the cluster's time for as long as its wall clock showed the same millisecond. That clock was set back by about 80 ms, and showed the same one again just as the next read came.
So the read went by a time that was 80 ms old. Only the poll of each second bounded the error.

**Fix (S51).** Each confirmation of the time forgets that memory, and every answer that goes by the time waits for one.

**Test.** The drill `repeated-reading`, which fails with `S51` sabotaged. The seed itself takes another course on later commits.

**Cost.** The time is worked out once more for each round trip.
