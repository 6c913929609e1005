# B195: a plain copy of a pool damaged its original

All directories of a stopped pool were copied, and served at new addresses, with no `move-memory`. A compute node was given only the new ones.
If the original was up, it went there, and wrote. If the original started later, it changed over member by member, and took the copy's roots along. The original's keys were then damaged for good.

Each member was judged alone: a twin at the directory's address wins, since one old disk does no harm. [B190](B190-a-clone-displaces-its-original.md)'s fix had counted only recorded moves, and so missed half of its kind.

## The fix

An alias is **unproven** until it and the directory's address have led to one process. C26 now counts such a member as one that may have moved.

- A process stops if it finds a twin, and a neighbour has a twin or an unproven alias. It does not wait for a second twin, since the original may start node by node.
- If a copied node is down, its member would be sought at the original's address, and no twin might show. So a worker with two unproven aliases uses no member that it found at a listed address, until the moves are recorded.

That second rule first spared the addresses that `--pool` named. An outside check then put one node of the original beside copies of the rest, and the original had the copy's values in 5 runs of 8.
The cost of the wider rule is that a compute node cannot reach two neighbours only by aliases, and others as listed.

Refusing every alias would be simpler, but `dev`, proxies and a node that is about to be recorded all need them.

## The rest (C34)

Copies beside one node of the original still harmed it in 4 runs of 8. By the code there were three ways: a worker mixed the first copy that answered with the originals, the planner's thread was not held back at all, and with one copy nobody watched for twins.
C34 replaces the second rule: see [B210](B210-old-directories-win.md) and [B211](B211-twins-split-one-copy.md).

## Commands (C43)

`add-memory`, `migrate` and `accept-loss` still used every address that they were given, and so changed the original's node beside two copies. They now refuse before they write. `check` and `top` keep to one side.
So do the private handles through which `repair` and the standing order check a declaration, which had known nothing of sides.

Only `move-memory`, and `accept-loss --address` for its own member, use a copy beside the others, since that is how an operator says which disk is the member.

The test is `no_command_changes_a_pool_through_addresses_that_mix_it_with_its_copy`. The cost: a move must be recorded before those three commands run.

## Tests

`pool/tests/pool/clones.rs` has both cases. The simulator's drill `plain-copy` fails under the sabotage `C26.alias`, which is the earlier behaviour.
