# B570: a leaver keeps its keys while another node reaches only one memory node

**Found by** the simulator, when new drills changed which recipe each seed of the quick set gets.

**How it showed.** At 32b63576, by `tenure-sim replay 302 --recipe stuck-planner --copies 1`, and by seed 277. A build of 884edf8d failed none of 693 seeds. Later commits draw other timings, so those two seeds pass there.
The planner's node reaches only one memory node, and resigns. Another node then leaves, and still has a partition after 10 s. No answer is wrong.

**Cause.** The receiver still holds the partition from an earlier time.

1. A is cut off from the partition's seat, and B takes it over. A cannot read that, and does not let go while it tries a handover that it had been told to make.
2. B leaves, and the new planner orders the partition back to A.
3. A's watch takes a partition that it holds, and is the target of, for one that has just arrived (`is_arriving` in `review_held`). So A never lets it go.
4. A's mover begins no reception for a partition that is here. Only a failed reception made it give up, and the planner sets no limit on a move (M2). So the order stands for ever.

513b6629 has the same `crates/control/src`, and so this bug. It was not run there.

**Fix.** A receiver also gives up if the partition was here when the order came, and still is 1 s later, whether it is held or in some other attempt. The planner withdraws the move, and gives that node nothing for 3 s or more.
A then lets go. In both seeds it gave up over that very partition, and another node had it within 0.2 s.

**Test.** `a_leavers_partitions_go_round_a_receiver_that_cannot_begin_to_take_them` makes one receiver take all of a leaver's partitions for its own. Without the fix, the leaver has not left after 30 s.
With it and with the fixes of B571, no seed failed of 224 of `stuck-planner`, 87 of `moves` and 192 of any recipe. No real process has run with it.

**Wrong guesses.** That the handover was not tried again: it is, but only the first failure in a row is logged. And that A's receptions failed: it began none.

**Not chosen.** To let go of whatever is held while the seats are out of reach, or to give up whenever an order finds the partition held. A stall of the pool would then undo moves that had just succeeded.

**Limit.** By reading, a receiver can still be stuck if it gets the partition, is cut off, and loses it to its giver again, all before the planner has read the seats.
