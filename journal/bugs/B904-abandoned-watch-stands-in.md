# B904: an abandoned watch stood in for one at another node

- **Status.** Fixed, by S320. It is what [B20](B20-watch-commits-unwatched.md) left.
- **Found by** outside testing of the suspected losses.
- **Showed as** an ioredis named `watch:…` committing over a rival's write, 3 times of 3. It had abandoned a watch at the owner, watched again at a relay, and sent its transaction to the owner once the relays had gone.
- **Cause.** The name promises one watch for each transaction, and any one watch of the connection passed for it.
- **Fix.** The client's true watch always reaches the owner, whichever node took it. So the owner links the two: when a key that is watched through one node is written, the watches that other nodes took earlier on that slot end.
  Each node is a hidden key of the slot, which a named `WATCH` on the cluster port names last. No message changed, and an owner of 0.5.0 takes it for an absent key.
- **Cost.** One more key in each such watch and transaction. On a slot with relays, named clients at different nodes conflict by slot and not by key. Neither was timed.
- **Left.** The other watch's key counts as changed when it is written or swept, and not at the instant of its deadline.
- **Tests.** `a_watch_that_was_abandoned_at_one_node…`, and the drill `abandoned-watch` with the sabotage `S320`.

These were judged on paper:

| Option | Why not |
|---|---|
| End a slot's watches when its relays change, as the find suggested | A node that hears of the relays late, or never, keeps the watch. |
| End them whenever the slot is watched through another node | Two clients at two relays can then fail each other for ever, with no write. |
| The same, but count all of a slot's relays as one | It rests on a client having the same address at every node. |
