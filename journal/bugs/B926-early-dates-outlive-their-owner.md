# B926: writes after a machine's pause keep their early date if their owner restarts

- **Status.** Fixed by the new H25. This was the rest of [B752](B752-woken-owner-misdates-writes.md).
- **Found by** outside testing of suspected losses, at 0.5.0.
- **Shows as** a rewind that exits 0, and keeps 32 of 32 writes that were sent over 2 s after its second.
- **Cause.** The log had the early second, and only the owner's memory knew of the pause.
- **Fix.** A batch that has a second waits for the time to be confirmed, and is executed again if that was early. Deadlines already went that way. The owner's list of misread seconds is gone, and a pause makes no gap.
- **Cost.** While there are readers, each batch waits for one reading of a memory node's clock, which all partitions of a worker share. If that node is slow, a second is asked. This has not been measured.
- **Tests.** The last scene of the drill `stopped-clock`, with the sabotage `H25`, and the guard `woken_owner_misdates_writes --restart`. [The design](../rewinds-that-know.md) has the options.
