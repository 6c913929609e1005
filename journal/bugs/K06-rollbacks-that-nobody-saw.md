# K6: a rollback that outlives every witness is served

**Found by** reading: the manual states it as an assumption. **Not fixed**, because no rule can close it.

**How it showed**, on 0.3.0, one run each. Sixty keys were written, disks were copied, the keys were overwritten, and the copies were put back.

| Pool | Went back | Compute nodes | Old values served |
|---|---|---|---|
| One member | Its disk | All killed | 60 |
| Three members, one copy | One disk | All killed | 0: the notes refused it |
| Three members, two copies | Two disks | Running | 0: the owners gave errors |
| Three members, two copies | Two disks | All killed | 21 |

**Cause.** Compute nodes have no disk. If they all stop, and every disk that took part in a write goes back, nothing records that write.

**Why no fix is possible.** Take two histories. In the first, the disks are copied, the power fails, and they come back. In the second they are copied, one more write is acknowledged, the
power fails, and the copies come back. A store must serve in the first (a put survives restarts) and refuse in the second. It can tell them apart only by a disk that changed before the
acknowledgement and did not go back.

- With two copies that is a third memory node. But writes must go on while any one of three is down, and then there is no third.
- With one member there is no second.
- With one copy and several members, each write could wait for a note on another. That is a sync on two machines for each write, and no writes when the second is down, which is what `--copies 2` already is.
  Two members would then stop whenever either did.

Clocks do not help: a disk that was off for an hour and a copy that is an hour old look the same.

**Not built.** Notes that trail the writes, as pools of one copy keep, would catch two old disks in the last row when the third node had been up for a while. They narrow the case and cannot close it.

**What did change.** A compute node no longer uses a disk of one copy while every other member is out of reach (B15). Before, that left it with no notes at all, and a rollback of any age was served.

**Test.** `a_rollback_that_outlives_every_witness_is_not_served` shows the first row, and is expected to fail.
