# A worker's count of beats wrapped at 32 bits

- **Found by** reading the code. The count rose once for each memory node beaten on, so on 45 it wrapped after 44 days. The planner and the followers then ignored the worker's beats, and called it dead for good.
- **Fix.** It rises once a tick, and has seven more bits, from a byte that held one flag. That is 87 years at the quickest tick, and about 700 at the usual one. Cells of earlier releases read as before.
- **Options.** Comparing by difference gives no order among three copies, and a keeper that returns after long would seem to have the latest.
- **The rest of the board and the plan.** A cell's occupants and the plan's terms have 32 bits: 136 years at one a second. The plan's sequence has 64, and an election adds at most 2^17.
  A case's failures take 100 years. Counts of requests are 64 bits, or start afresh with each report.
- **Tests.** Every run of the simulator starts the count 8 below 2^32. Without the fix followers then take the planner for silent, which `full-board` forbids.
  `stored_beats_stay_in_order_past_32_bits` checks the stored form. No real process was run near the limit.
