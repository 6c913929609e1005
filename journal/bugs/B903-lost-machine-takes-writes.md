# B903: one machine of two was lost, and took writes that the other had

- **Status.** Fixed, by C80 and C81.
- **Found by** outside testing of the storage core.
- **Showed as** 8 to 425 acknowledged writes missing after `accept-loss`, in a pool of two machines with two memory nodes each. One member had stalled just before one machine was lost.
- **Cause.** Two of a partition's three seats were on that machine. The seat that was left could not say whether its bridge had closed, so the bridge was dropped. Or it had stalled itself, and lacked the root that named the log's new run. The second form was in 0.4.0 too.
- **Fix.** A bridge needs three seats that share no host or zone. A root must be on two hosts or zones before a write or a free rests on it, if need be in a deposit. [The design](../two-seats-on-one-machine.md) has the options.
- **Cost.** With two hosts or two zones, a write waits for a stalled member until the cut, as in 0.4.0. That cut takes two more round trips if the member has the seat that is by itself.
- **Tests.** The drill `lost-zone`, which catches the sabotages `C80`, `C80.unread` and `C81`. The guard `lost_machine_takes_writes`, in both forms.
