# B452: a restore exited 0 through a second accepted loss

**Found by** independent testing of the operator's tools.

**How it showed.** In a pool of two nodes that lost one disk after the other, thousands of keys were missing after a restore that succeeded.

**Cause.** The generation (S83) was counted on from the surviving disks. Its only copy had been on the disk that was lost second.

**Fix.** A new generation is at least the Unix time in seconds, as it was for a lone disk. The accepted disk is then given it too, so that a wrong clock alone hides nothing.

**Test.** The guard `second_loss_is_missed_by_restore`.

**Cost.** `pool_generation` is no longer a count of losses.
