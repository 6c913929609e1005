Status: open. The limit is now stated, warned of, and has a way round.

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

**What changed.** `status` warns when an eighth of the numbers are left. It, the refusal and the manual name the two ways of replacing a machine that use no number, and a new pool as the way to grow.

**Tests.** `a_pool_that_runs_out_of_numbers_says_so_beforehand_and_says_what_to_do`, and `tests/known-bugs/run BINARY B72`, which is expected to fail.
