# B520: `MGET` over several slots had no limit on memory

- **Found by** an outside reading of what the code assumes of its surroundings.
- **Showed as** over 2 GiB at a gateway, for 120 clients that each asked for 15 MB and read at once. The manual gives a thread 768 MiB, and the sidecar's manifest gave it 512.
- **Cause.** The command counted the values that had come, but never waited for room, so all gathered at once. `KEYS`, `SCAN`, `CLUSTERSCAN`, `PUBSUB` and flushes counted nothing.
- **Fix.** S161, for all of those. `RANDOMKEY` now keeps one key of each page, and `DBSIZE` keeps none. The parts of a command that are under way count as requests. The sidecar has 768 MiB.
- **Tests.** `reads_over_several_slots_wait_for_room_for_their_values`, `listings_wait_for_room_for_their_keys`, `a_holder_that_outgrows_its_room_stays_ahead_of_those_that_wait`, and `a_sidecar_may_take_the_memory_that_the_manual_gives_a_thread`. The simulator makes commands find no room at random.

## Designs

Nobody knows a reply's length until it has come, and a command sends up to 128 parts before the first is answered.

| Design | Why not |
|---|---|
| Reserve the most that a command may need, 64 MiB | One `MGET` of two keys at a time |
| Ask for one part first, and reserve by its length | A second round trip for every small `MGET`, and no bound if lengths differ |
| Keep what has come, and wait for more; the oldest never waits | The room fills with half-finished commands, and only the oldest moves |
| Use the requests' budget | A command that waits holds its own request there, so one that needs a whole share would wait for itself |
| **Begin at once; with no room, drop everything, queue, and begin again** | Chosen. The store's rooms work so too |

**Cost.** In a crowd, a command reads some keys twice: up to 128 parts, and those that it had. That counts twice in `keyspace_hits`.
Those that wait behind a command that meets an outage of over 3 s are refused with it, even if their own keys are served.
`PUBSUB CHANNELS` is now limited to 64 MiB.
