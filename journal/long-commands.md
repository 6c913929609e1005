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
