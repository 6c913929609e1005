# Long commands: plain functions that can pause

## The problem

A worker serves every key of its partitions on one thread, so a command may run for about 2 ms at a time. Until collections, each command was one pass over at most 4 MiB,
and only transactions needed to stop between commands. `ZUNIONSTORE` of two large sets, `SORT`, `LCS` or `LREM` can take a second. There are over a hundred such commands,
and each must also survive a page that is not loaded yet.

## Options

None of the first three was built.

| Option | Why not |
|---|---|
| A state machine for each command, as `MGET` has for its reply | Every command would be written twice. A union keeps a map of borrowed members between steps, which cannot be stored beside what it borrows from |
| `async` handlers | The keyspace and the reply are lent anew for each slice, so a future could borrow neither. Every small command would then copy its value and allocate its future |
| A limit on the members that one command may touch | Any limit that protects other keys is far below what Valkey's users do |
| **Count the work. After one step's worth, begin again on a stack of its own** | Chosen |

The collections crate reports each lookup, step and change, so almost no handler mentions work at all. A small command pays an addition and a comparison for each.
A long one wastes its first step, about 4,000 members, and maps a stack. Scripts already run on such stacks, from the same library.

The paused command owns handles on its values, and its own reply, so no unsafe code is needed. Its changes are applied after it has returned. That gives "a command over its budget changes nothing" with no undo.
A release build cannot unwind, so a dropped command is resumed with "stop" until it has returned.

## Chance

`SPOP` and its like take their seed from the keyspace, as `math.random` does. An execution may be repeated, but only the last one's reply and changes are used, together.
Relays answer only `GET`, and a write that is sent again gets its receipt. A seed made from the key's contents would have been pure, but `SRANDMEMBER` would then give the same member for ever.

## Blocking commands

They cannot wait yet. To answer null at once would have kept polling libraries running, but it tells a client that its time-out has passed, and one that asked to wait for ever spins.
So an empty answer is an error that says why. That failure is also the place at which a front can later park the request.

## Other keys waited for several slices

A slice of 4 ms looked short. But a `GET` takes several turns, to be read, confirmed and answered, and each had a slice and a last step of a long command in it.
So other keys waited 20 ms or more for as long as that ran. A lengthy job now has half as long as all other work has just had, and at least 250 µs. A fixed short slice would have starved it on a saturated node.
Its later steps are an eighth of the first. Finishing a great many changes had no pauses at all, where leaves were only emptied.

The five longest waits of another client's `GET`, in ms, each capped by the node's CPU time during it. A million members, debug profile, one run each on a busy machine:

| | Before | Short turns | And pauses in finishing |
|---|---|---|---|
| `ZRANGE` of all | 32, 24, 20, 19, 16 | 17, 9, 6, 5, 5 | 17, 11, 10, 9, 5 |
| `ZRANGESTORE` of 200,000 | 48, 46, 33, 31, 26 | 48, 47, 29, 26, 13 | 16, 9, 9, 9, 8 |
| `ZREMRANGEBYRANK` of 100,000 | 51, 31, 25, 22, 22 | 27, 21, 20, 17, 9 | 17, 11, 9, 5, 3 |
| `LTRIM` of 300,000 | 97, 41, 34, 27, 26 | 131, 36, 11, 9, 8 | 27, 17, 9, 8, 8 |
| `ZUNIONSTORE`, refused after 1 s | 51, 43, 30, 29, 28 | 53, 30, 28, 6, 6 | 49, 22, 22, 7, 7 |

What is left is the first 10 ms, and single steps: growing a table or a reply, sorting the root's changes, and publishing the batch.
