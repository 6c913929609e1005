# B925: writes made while the time is in doubt get no hole

- **Status.** Fixed by H30.
- **Found by** outside testing of the archive, at 0.5.0.
- **Shows as** a rewind that finds no keys and exits 0, with the bad value in place. One clock of three was a minute behind, and another was down.
- **Cause.** The batches rightly had no time. But the owner told the earlier of its two times, which ended their span with an empty hole.
- **Fix.** In doubt an owner ends its reply with an empty batch that has no time, which archivers of 0.5.0 heed too. The first fix told the time 0, which those took for a second (B1118, found by an attempt to break it). A time that is well below the floor ends no such span, so nodes of 0.5.0 do no harm either.
- **Cost.** While the doubt lasts, no second is covered and no base is finished. The archiver warns.
- **Tests.** The drill `few-clocks`, with the sabotage `H30`; `a_time_that_is_too_early_ends_no_doubt`; and the guard `doubted_time_hides_writes`.
