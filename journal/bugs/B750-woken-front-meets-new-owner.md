# B750: a woken machine sends a write that was given up to an owner that never saw it fall silent

- **Status.** Fixed, by S290 and S291.
- **Found by** the load `woken`, which pauses gateways and compute nodes so that none of their clocks counts the pause. In its first run, 3 of 737 abandoned writes undid a later one.
- **Shows as** an acknowledged `SET` being undone. A client connects during the pause, sends `SET key old`, times out after 210 ms and closes. `SET key new` is acknowledged at the owner, and the front wakes.
  `old` landed 24 times of 24 if the owner had been restarted meanwhile, through a gateway or the any-key port. So it did with no other fault, through a gateway that had never used that owner. With clocks that count the pause, it never did.
- **Promise.** Pausing is harmless, and a write that was given up never overwrites its client's later ones.
- **Cause.** The front's clock says that the connection is new, so its hang-up is excused as a half-close (S20). Only the owner's doubt makes the front look at other clocks (S22, S280).
  That needs a silence on a channel from before the pause, and a write that this owner has seen. [B137](B137-woken-machine-forwards.md) had named the first of these gaps.
- **Script.** `woken_gateway_meets_new_owner`, also with `--unused` and `--any-key`.
- **Fix.** An owner now doubts a write whenever it cannot know that nothing was written: on a new channel, and after a silence in which any partition arrived. The front's word then waits for a look at other clocks.
  What that look finds now holds for all its connections, and not only for the writes that were doubted.
- **Cost.** A channel's first writes take two more round trips, once. So do the first after an idle spell, if the owner has gained a partition meanwhile. An owner of 513b6629 does not doubt them.
- **Test.** The scene `time_out_at_a_suspended_gateway` of the drill `given-up-writes`, with the sabotages `S290` and `S291`. The script went from 24 of 24 to 0 of 24, in all three forms.

| Other cures | Why not |
|---|---|
| The front checks its clock before an excused write leaves | A pause can come between the check and the sending. It also holds a whole channel up for one client. |
| Every excused write is doubted | A half-closed write would no longer outlast a slow owner (B145). |
| No half-close is excused | `nc -N` could never write. |

The fix hid the sabotage `S23`, and so failed the simulator's quick set: that drill's gateway now finds its pause. Breaking `S291` with it was tried first, and judged looser.
So the drill now begins with one write through the gateway, after which its channel is not new. `S23` alone is caught again, by seed 0.

It also broke the set-up of B540's guard, every time. That withheld all of an owner's replies from a gateway's first write, which now waits for one. The guard makes another write first.
That form passed 29 runs of 30 on busy cores. The other failed in the same set-up, as did one of six with 513b6629, and was not traced.
