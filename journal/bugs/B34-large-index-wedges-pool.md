# B34: one large partition stopped every put and delete for good

**Found by** filling real pools, and by reading the code. K12 had been the same thing, seen once.

**How it showed.** A million small keys under one hash tag were overwritten at random, with no fault. Every put then got `OOM` in a pool
43% live. A pool that had been filled that way served a few percent of its deletes. No restart helped.

**Cause.** A cycle writes the whole index before it frees anything. The reserve had room for an *average* partition's index, and puts could
take all other space. Three smaller holes made it worse:

- A cycle borrowed everything from one pair, though a large index lies on several, so it counted as unable to repay.
- A cycle that repaid all but one segment had to leave a whole bundle, as if it repaid nothing.
- When all members were spent, every pair that was tried had the first of them.

**Fix.** A partition whose next index would not fit the usual reserve records a demand in the reserve lists of three members, and takes puts
only while a pair of them covers it ([the choice](../room-for-the-index.md)). A cycle borrows pair by pair, as much as it will free there, and what it
cannot repay must leave a bundle *after* its repayment. A pool that is already wedged needs two more memory nodes, and the error says so.

**Cost.** Up to three members each keep a little over twice the largest index, which is about 5 bytes a key. Pools of even partitions keep nothing
more. The reserve list gains demands where it had padding.

**A list that was too short.** It held 2,000 segments, and a larger demand was silently cut to that. With 4 KiB segments on three nodes of 96 MiB, one hash tag took 2.85 million keys, and deletes then
stopped for good after 3,000. A longer list is now [packed](../longer-reserve-lists.md) into the same 8 KiB, and a partition whose index no list could cover twice refuses puts with `OOM`. The same pool now takes
2.0 million keys, and all were deleted. The difference is the room that is kept for so large an index. The test is `an_index_is_covered_twice_by_the_reserve_or_takes_no_more_puts`.

**Still open, and not traced.** The same full pool was tried twice with one memory node killed. Once, deletes made no progress for 20 s after 13,000 keys, and the run ended there. The other run was
stopped after about 100 s with no such pause. Before the fix they stopped with no node down.

**Test.** The simulator's drill `large-index`, and the sabotage `S10.index`, which removes the demand.

**A regression, found by an upgrade test.** A full pool that 0.3.0 wrote, with one large partition, refused every delete under the first version of this fix,
though 0.3.0 could empty it. A demand raised what deletes must leave as soon as it was recorded, above what the reserve held, so nothing was freed to fill it.
Now a list also stores the demand that it has been full for, and only that raises the bundle. An unmet demand raises only what frees repay. The list's length cannot
tell the two apart, because a cycle's loan shortens it too, and deletes would then take the room that was promised. Withdrawing an unmet demand would let other puts
take what is freed. The test is `deletes_leave_room_for_a_demand_only_once_it_has_been_met`.
