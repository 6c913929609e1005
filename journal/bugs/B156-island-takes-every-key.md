# B156: two nodes that are cut off together take every key from the one that any-key clients reach

- **Status.** Open. It is a regression: on 0.3.0 the good node keeps its third, and serves it throughout.
- **Found by** reading [B146](B146-local-client-takes-every-key.md)'s fix, and then fault testing with a packet filter.
- **Shows as** the only node that clients reach going from a third of the slots to none, in 3 cuts of 3. Every request then gets `TRYAGAIN the slot is changing owner` until the cut heals; 20 s were watched.
  Its clients use the any-key port. If only one node is cut off, that one is deposed, as it should be.
- **Promise.** Keys whose owner is changing wait 5 s at most, and other keys are unaffected. The manual lets any-key clients wait in a split only "for the other side's keys", and B146's stated cost is that the two *keep* theirs.
- **Cause.** A visit counts for 750 ms, and a busy any-key client sends nothing while it waits for a forwarded request. So in `conviction` the good node has no clients, and the two accusers, which reach each other, depose it.
  An appeal needs `is_near_seekers`, and any-key clients never ask for a map. So it stays deposed however many requests it gets, and although the other two get none.
- **Suggested fix.** Either would do:
  - Count a node as having clients while it holds or has forwarded a request of a connection that is still open.
  - Let requests for keys win an appeal if no accuser has clients. That deposes nobody, so B146 stays fixed, provided that `has_won_appeal` does not then count as seekers.
- **Script.** `island_takes_every_key`.
