# B1121: a refused write took effect after one machine of two was lost

- **Status.** Fixed, in C80. It is what the first fix of [B903](B903-lost-machine-takes-writes.md) left.
- **Found by** an attempt to break that fix.
- **Showed as** a counter of 6 after five acknowledged `INCR`s, and one that got `TRYAGAIN`.
- **Cause.** The root that left the write out counted on the two seats of one machine. `accept-loss` then found the run open, and the write in the other machine's copy.
- **Fix.** A write that was sent stays in doubt until that root is on a second host.
- **Cost.** While one host of two is away, a write that was in flight gets `UNKNOWN`. Reads go on. In one try beside a frozen host, the owner then took 12 s to leave.
- **Test.** The guard `refused_write_returns_after_a_loss`. The simulator's pools never share a host.
