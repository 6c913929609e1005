Status: fixed for pools of two copies. With one, no member ever leaves.

# B72: the limit of 256 members counts every node ever added

**Found by** reading, and then by adding and draining 254 nodes.

**Cause.** A departed member keeps its entry in the directory, and a root has one bit for each number.

**Tried: giving a departed number out again.** Disks and seats are told apart by their incarnations, so that part would work. But where seats belong is computed by replaying every departure, and reusing an entry erases one.
`experiments/reused-member-numbers.patch` replaces machines, oldest first, until all numbers are used, and then reuses every eighth in a pool of 128 partitions:

| Members | Numbers tried | That move no seat | That never move two of one partition | Most partitions with two moved |
|---|---|---|---|---|
| 3 | 32 | 0 | 32 | 0 |
| 9 | 31 | 0 | 0 | 86 |
| 45 | 27 | 0 | 0 | 121 |

Heirs and tools look for a root where the directory wants its seats, so those must stay within one move of the real ones (B5). Reuse breaks that for most partitions at once.

| Option | Why not |
|---|---|
| Reuse only a number that moves no seat | There was none, in the pools that need it. |
| Keep the departure, and give the new node no seats | As machines are replaced, no member could hold a seat. |
| Store each partition's seats, and forget the history | It would work, but is a new format and a migration. |
| Derive seats from the present members alone, by consistent hashing | Every old pool's seats would move at once, and workers would talk to more nodes. |
| **Walk to a fresh ring, one seat at a time, and forget what came before** | Chosen (C23). |

**Fix.** A *deal* is a change of members like any other, and moves one seat of each partition towards a ring of the present members. Three in a row reach it from anywhere, so the replay can start there, and earlier entries are free.
The same three deals give an added node its seats.

**Wrong first design.** Blending the old placement with the new, by one, two and three seats. A departure in the middle changes both, and can then move two seats of a partition. Replaying deals and departures in order cannot.

**Tests.** `no_change_moves_two_seats_of_a_partition_and_a_few_numbers_serve_for_ever` makes 3,000 random changes. `numbers_are_used_again_once_their_members_have_left` does it with real processes, and the drill `returning-members` kills owners meanwhile.
