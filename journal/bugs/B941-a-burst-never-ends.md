# B941: a burst of writes leaves a lasting collapse

**Fixed with [B942](B942-relief-feeds-stalled-workers.md).** Found by outside testing at the limits. It was new in 0.5.0, and no answer was wrong.

**How it showed.** The pool was 80 ms away, and the load 12,000 requests a second, with 3.3 times that for 7 s. Half a minute later, 7,700 a second were answered, and 64 partitions made 544 moves in 15 s. The run failed 195,000 requests.

**Cause.** Puts waited for the cleaner, so every worker had a queue. The planner moved partitions, which lowered the capacity below the ordinary load, so the queues stayed.

**After.** The same 15 s had no move and no failed request.

**What is left.** The burst itself still fails requests, 7,600 in the first run, where 513b6629 failed none. The cleaner is slow at that distance (B943).

**Test.** The script `burst_of_writes_never_ends`, and B942's.
