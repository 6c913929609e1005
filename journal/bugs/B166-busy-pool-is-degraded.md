# B166: a healthy pool that is being written is called degraded, and unsafe, most of the time

- **Status.** Fixed. 0.3.0 shows it too (3 good looks of 30). It errs on the safe side.
- **Found by** polling `status` under steady overwrites, once garbage had filled the pool to about 80%, with no fault.
- **Shows as** `ok` and `safe_to_stop_a_memory_node` being false, and the text saying `DEGRADED` and `NO memory node can be spared`, because a few partitions are unchecked at any moment.

  | Memory nodes | Partitions | Writes | Looks that were ok |
  |---|---|---|---|
  | 8 of 384 MiB | The default | About 15 MB/s | About half |
  | 8 of 128 MiB | 512 | About 23 MB/s | 1 of 30 |
  | 8 of 192 MiB | 1,024 | About 30 MB/s | 0 and 3 of 30 |
  | The same | 1,024 | Only reads | 30 of 30 |

  A restarted memory node's `/ready` and `repair` need one look with none unchecked, so they end by luck: `/ready` took 3 to 19 s, against 2 s under reads, and `repair` up to 10 s.
  More writes make such a look rarer, so a large pool at its peak may never give one. That was not shown.
- **Promise.** `ok` means that every key has an owner and every memory node "is in service and has been checked" (`docs/cli.md`). Rolling restarts wait for these fields (`docs/operations.md`).
- **Cause.** `CopyCheck::extend_to` zeroes `boots` whenever a run or a cycle uses a member that the check does not list, and `copy_check` drops a member as soon as no segment is on it.
  In a pool that is short of free segments, partitions keep taking up and leaving their outer members. Each time, the partition is unchecked until its next turn with no cycle running.
- **Fix.** A member that held nothing of the partition has nothing to be checked. So if the check was current, the root that first names the member extends the hash with the boot in which the segment was written.
  A restart of that member still outdates it, which is what zeroing was for ([fault 49](../simulation.md)). A member that has restarted or gone since the write zeroes it as before.
  Keeping members in the check after their last segment has gone was not built: it would make a drain wait for nothing.
- **Tests.** The drill `unchecked-newcomer` now also requires the partition to be checked before the restart, and failed 6 seeds of 6 without the fix. The script is `busy_pool_is_degraded`.
