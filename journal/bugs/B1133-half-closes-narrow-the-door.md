# B1133: after three half-closed clients, an idle node cuts the next ones short

- **Status.** Open. It is the rest of B997, and 0.5.0 refuses these writes too. No answer is wrong.
- **Found by** outside testing of [the new rule](../giving-up-by-order.md).
- **Shows as** one `OK`, one `TRYAGAIN` and a close, for a loop of `slow-program | nc -N` on a node that has no other client. Several half-closed loaders at once can meet it too.
- **Cause.** Every answer to a client that has hung up counts as wasted, so three of them narrow the door (M18). A narrow door drops the requests of any that has hung up and is 100 ms old.
- **Not built.** Count only slow answers as wasted, and drop only what has had to wait. That changes how overloads end, so it needs the simulated evenings over many seeds.
