# B792: on uneven machines, partitions move all the time

**Its one known cause is fixed ([B942](B942-relief-feeds-stalled-workers.md)), and so is the guess below.** That has not run at full size. Found by [the second run at full size](../second-run-at-full-size.md), and before that [by the rehearsal](../rehearsal.md#what-stands-in-the-way-in-order). What it costs clients was not measured.

**How it shows.** The three outages made 94,000, 80,000 and 58,000 moves, where their joins and leaves needed about 27,000.
In the second's quiet peak of 10 s, the planner began moves 80 times because a worker was short of capacity, and 2,418 partitions moved. The median node's threads were 45% busy.
Without the zone it made 6,868 moves in 25 s, and then 8,119 in the 4 s after the load had fallen.

Many ordered moves came to nothing: 11,864, 5,391 and 2,547 handovers ended with `timed out waiting for an offer`.

**A guess.** A worker is short once its requests queue, and with 192 workers on such machines some always do. Each new order may then replace the last before its moves have begun.
