# B101: while one memory node was paused, healthy owners deposed each other

**Found by** the load `sweeps` with faults of memory nodes only, which got "this node was taken for dead".

**How it showed.** Three memory nodes of 64 MiB were filled as far as the production guide allows, and overwritten through three compute nodes. Pausing one
for 5 s gave 35 to 67 takeovers with `cause=Marked` among 16 partitions, 700 to 4,100 `TRYAGAIN`s and up to 516 `UNKNOWN`s. Killing it gave none.

**Cause.** An owner marked a partition whenever a job was 200 ms old and *any* link was silent, or its last append had met any error of the pool. With a node away, puts
wait for the cleaner, which has nothing to do with that link. The heir was no better placed, and marked the partition in turn.

**Fix.** A wait or an error counts only if the partition needs a member that the worker does not hear (`authority/reliance.rs`): for two seats, for a pair to write to, or for
the last good copy of a segment. Also, a member that lags and is silent is no longer waited for when the others are short of room.

**Options.** Leaving out only the waits for room would miss those for a checkpoint, and plain overload. An heir cannot compare its links with the owner's, since a mark does not
say which are silent.

**Cost.** An owner that is cut off from one memory node keeps its partitions even if the only free space is there.

**Not changed.** A takeover that lasts over 200 ms while a link is silent is still marked. Until the log is read, nobody knows which members it needs.

**Test.** `a_paused_memory_node_makes_no_owner_depose_another` in the audit.

## A receiver that waited for its giver

That test failed once in CI: one partition was taken, in 2 ms, from an owner that was serving it, 1.5 s into a pause. A receiver counted its wait for the giver, which can be a second
of a cycle, as time in which it could not serve. So beside a silent link it marked the partition, and an heir could act on that mark as soon as the seats named the receiver.
The count now begins when the seats have been given. The logs name no moves, so that this was the failure in CI is inferred; the false mark is shown by
`a_receiver_that_waits_for_its_giver_beside_a_silent_memory_node_is_not_stuck` in `tenure-store`.
