# B128: in an upgrade from 0.3.0, a memory node's `/ready` never passes if the pool ever had a disk replaced

- **Status.** Avoided by the order of the upgrade; the product did not change. It is new since 0.3.0, whose `/ready` did not look at the pool.
- **Found by** following [the manual's upgrade](../../docs/operations.md#upgrade) on real processes.
- **Shows as** a `/ready` that still fails after 20 s, on the first node that gets the new release, while 0.3.0's `status` is ok and safe. Two runs of two. By the code, an earlier drain or loss does the same.
- **Promise.** `/ready` passes once the pool could do without any one memory node. A rolling update waits for it, and so stops at the first node, though the manual upgrades every memory node before any compute node.
- **Cause.** That of [B91](B91-upgrade-gate-never-opens.md): compute nodes of 0.3.0 do not record departures, so the new survey calls every partition unchecked. The fix for B91 changed only which `status` to ask, and `/ready` has the same survey.
- **Remedy.** The changelog now upgrades the compute nodes first, and the script passes so. Accepting 0.3.0's checks would be code for mixed fleets, and would hide B8 again.
- **Script.** `ready_never_passes_in_upgrade`, with `TENURE_0_3_0` naming the old program. `--memory-first` still shows it.

**Closed** by [format 4](../levels.md). Compute nodes of 0.3.0 cannot connect to an upgraded memory node, so the two never run together. The script is gone.
