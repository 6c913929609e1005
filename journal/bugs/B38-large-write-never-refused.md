# B38: a large write that could not be appended was never answered

**Found by** fault tests on real processes, with a memory node down in a pool of one copy.

**How it showed.** A `SET` of 300 KB or an `MSET` of 100 keys got no reply, and was applied when the node returned.

**Cause.** A failed append takes its jobs back and runs them again. Running a costly job counted as progress, and reset its age and that of the jobs behind it.

**Fix.** A job that a failed append has undone renews nobody's age. So it is refused as a small one is, after about 3 s, and nothing of it is left to land.

**Cost.** A job that runs for over 2 s, and is then undone, gets `TRYAGAIN` instead of a second run.

**Test.** `writes_of_many_keys_or_bytes_are_refused_in_time_and_never_land`, in the store's tests.
