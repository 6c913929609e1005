# B135: `repair` and drains never end if one partition takes over 30 s to read

- **Status.** Fixed. 0.3.0 does not show it, since its `repair` read nothing.
- **Found by** reading how `repair` judges progress, and then on real processes: 160 MB under one hash tag, links of 100 Mbit, and one reading client.
- **Shows as** exit 1 with "nothing has changed for 30s … Repair needs running compute nodes and free space", in a pool that is ok and safe. A second run does the same. A drain fails so too, and leaves its node draining. Three runs of three.
  The same data with no hash tag takes 32 s, and succeeds. By arithmetic, a busy owner on links of 1 Gbit reaches the limit at about 1 GB, and a tag may hold 12 million keys.
- **Promise.** `repair` ends with two copies of everything, and a drain removes its node. The upgrade from 0.3.0 needs a `repair`. The message's advice does not help.
- **Cause.** A root records a reading only when the whole partition has been read, so `await_wholeness` sees no change meanwhile. Each run asks for a new reading, and so starts again.
- **Fix.** Once nothing has changed for 30 s with partitions unchecked, `repair` measures the largest, and allows it a second for each 256 KiB.
- **Not chosen.** Publishing a reading's progress needs room in the root, and a write to the seats for each step. Waiting for ever would hide a reading that always fails.
- **Left.** An owner that reads more slowly than that, as a busy one does on links of under 10 Mbit, still outlasts the wait. A real stall in a pool with a large partition is reported later, after a line that says how long the wait is.
- **Test.** `repair_waits_for_a_partition_that_is_slow_to_read`. Without the fix it failed, then with 19 MB at 4 Mbit; it now has 25 MB at 6 Mbit, which is further from both limits.
