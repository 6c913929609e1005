# B751: a woken owner runs a write that was given up behind its client's later one

- **Status.** Fixed, by S292 and S291.
- **Found by** looking for other uses of the excuse that [B750](B750-woken-front-meets-new-owner.md) rests on.
- **Shows as** an acknowledged `SET` being undone, 32 times of 32, with nothing forwarded. The only compute node is paused for 0.3 s, and none of its clocks counts that.
  A client connects, sends `SET key old`, times out and closes, and sends `SET key new` on a connection that it already had. The key ends as `old`.
  It never did with clocks that count the pause, nor at a gateway, which goes by the order of events (S23).
- **Cause.** The open connection is served before the new one is accepted. That one then seems young, so its hang-up is excused as a half-close (S20). No doubt arises for a node's own keys.
- **Script.** `woken_front_swaps_writes`.
- **Fix.** On a node, the first write of a connection that has hung up waits for a look at the pool's clocks. That costs a half-closed connection one round trip.
- **Test.** The scene `time_out_at_a_suspended_owner` of the drill `given-up-writes`, with the sabotage `S292`. The script went from 32 of 32 to 0 of 32.
- **The first fix was broken by its checker,** 32 times of 32, in the usual layout: a memory node on the paused machine had kept pace with it, and so hid the pause. Only other machines' clocks now count (`--shared`).
- **With the whole pool on the paused machine** no clock can show the pause (`--alone`). S23 on nodes would stop that script. But it would not stop a write that is forwarded on a new channel, so this layout is now among the assumptions.
- **What remains.** The clock is checked once for each connection. A client that half-closes, and gives up in a pause that begins after that check, sends no sign of it. The assumptions exclude that client.
- **Since 0.5.0,** [the order of events](../giving-up-by-order.md) has replaced S291 and S292, and the assumption has gone. `--alone` is a guard.
