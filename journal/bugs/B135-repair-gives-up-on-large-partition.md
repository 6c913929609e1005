# B135: `repair` and drains never end if one partition takes over 30 s to read

- **Status.** Open. 0.3.0 does not show it, since its `repair` read nothing.
- **Found by** reading how `repair` judges progress, and then on real processes: 160 MB under one hash tag, links of 100 Mbit, and one reading client.
- **Shows as** exit 1 with "nothing has changed for 30s … Repair needs running compute nodes and free space", in a pool that is ok and safe. A second run does the same. A drain fails so too, and leaves its node draining. Three runs of three.
  The same data with no hash tag takes 32 s, and succeeds. By arithmetic, a busy owner on links of 1 Gbit reaches the limit at about 1 GB, and a tag may hold 12 million keys.
- **Promise.** `repair` ends with two copies of everything, and a drain removes its node. The upgrade from 0.3.0 needs a `repair`. The message's advice does not help.
- **Cause.** A root records a reading only when the whole partition has been read, so `await_wholeness` sees no change meanwhile. Each run asks for a new reading, and so starts again.
- **Suggested fix.** Have owners publish how far a reading has come, or let the patience grow with the largest unread partition. Finish a drain without waiting for a reading that began before it.
- **Script.** `repair_gives_up_on_large_partition`, also with `--drain` or `--twice`.
