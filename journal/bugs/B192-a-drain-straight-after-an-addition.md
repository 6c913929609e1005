# B192: a drain straight after an addition was refused

In a pool that had ever been evened out, or had a drain cancelled, `repair --drain` exited 1 within about a second of `add-memory`. The `operators` load met that in four runs of four.
A drain may begin only when all seats are in place, and a new host or zone moves some. The command looked once, and advised trying again. It now waits up to 30 s.

`a_drain_straight_after_an_addition_waits_for_the_seats_that_this_moves` starts the compute node only once the drain is waiting.
