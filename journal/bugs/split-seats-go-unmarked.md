# Three heirs split a partition's seats, and then none marked them

- **Found by** the simulator: seed 142 of `crash-loop` at `35f85e8`. After a blackout, ten new workers raced for eight partitions.
- **Showed as** one partition with no service for the 5 s that the run allows. No answer was wrong.
- **Cause.** Three heirs each won one seat, at the same epoch. Each should then mark the partition, so that anyone may take it. But the plan came to name a fourth worker, which had held it for
  a moment, and a worker drops its case when the planned owner changes. The three then had no reason to look at those seats again. The fourth saw three workers that beat and marked nothing.
- **Fix.** A case in which this worker has marked, or has failed to take over, outlives a change of plan.
- **Wrong guess.** That a takeover hung. The log shows only the first failure in a row, which suggested that.
- **Test.** `a_worker_that_one_seat_names_goes_on_marking_when_the_plan_names_a_fourth`. The seed passes.
