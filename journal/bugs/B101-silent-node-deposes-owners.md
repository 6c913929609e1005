Status: open. It showed in every run on `8dd6fd5`, also with the pool two thirds full, and on 0.3.0. With the memory node killed instead, there was no takeover and no error.

# B101: while one memory node is paused, healthy owners depose each other

- **Found by** the load `sweeps` with faults of memory nodes only, which got "this node was taken for dead".
- **Steps.** Fill three memory nodes of 64 MiB as far as the production guide allows with one left out, with values of 1 KB. Overwrite them through three compute nodes, with four pipelines of 400.
  Pause one memory node for 5 s.
- **Showed as** 35 to 67 takeovers with `cause=Marked` among 16 partitions, 700 to 4,100 `TRYAGAIN`s, and up to 516 writes answered `UNKNOWN`. A nearly empty pool had none, nor a half full one under a lighter load.
- **Promise.** "A slow disk, or overload that strikes all, deposes nobody" ([who takes over](../../docs/control-plane.md#who-takes-over)). The heir is no better placed than the owner.
- **Cause.** By the code: `Ownership::is_stuck` marks a partition if any job is over 200 ms old while *any* link is silent. With a node away, space is short and puts wait a second for the cleaner, which
  has nothing to do with the silent link. The heir's `could_serve` passes, since it reaches the other copy, and it then marks the partition in turn. Since the fix of [B3](B03-woken-node-replays.md),
  each such loss also refuses the writes of all the loser's busy connections, and closes them.
- **Suggested fix.** Count a wait only if it is for the silent member, and not for room or a checkpoint. Or have an heir ignore a mark while it hears no more memory nodes than the owner does.
- **Test.** `tests/known-bugs/run BINARY B101` (`silent_node_deposes_owners`).
