# B449: a crowded pool with a node down refused a put, though idle owners had garbage

- **Found by** `idle_owners_make_room_rather_than_let_puts_be_refused`, in one run of CI. Eleven others passed it.
- **Showed as** `OOM`, about a second after a memory node was killed. The planner had just moved four partitions off a busy worker.
- **Likely cause,** by reading. `live_share` (C22) takes other workers' segments to be as full as its own. A worker that is left with one dense partition then finds the pool overfull, and refuses a put after 400 ms.
- **Open.** No fix has been tried, and the test is unchanged.
