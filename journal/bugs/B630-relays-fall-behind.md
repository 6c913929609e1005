# B630: at full size, the relays of hot slots fell seconds behind

**Found by** [the run at full size](../where-the-time-goes.md#the-tail-is-a-few-nodes), with Zipf 0.99 at 2 million requests a second. No answer was wrong.

**How it showed.** At the peak, with no fault, 0.4% of requests had no answer in 10 s. All 14 nodes with a mean wait over 1 s were among the 18 relays.

**Causes.** Relays came, went and were halved by samples of 100 ms, which stalls made meaningless, and each change stalled clients again. They were chosen for having few requests, and so were the slowest machines.
Every relayed write waited for the slowest relay's word. At that latency, a connection's 192 reads in progress were fewer than its client sent. [The evidence and the figures](../hot-keys.md#relays-on-slow-machines).

**Fix.** M40, M41 and S270 in [hot keys](../../docs/internals/hot-keys.md#rules), and S280.

**Tests.** The drill `relays`, whose sabotage is M41; unit tests in `planner/relays.rs`, `demand.rs`, `shedding.rs` and `client/output.rs`. `tenure-sim evening --hot-rate` shows the whole.

**What the fix lacks.** [At a quarter of full size](../rehearsal.md#what-it-shows) the relays held. [At full size](../second-run-at-full-size.md#what-it-shows) the quiet peak needed none, and they changed 12 to 48 times after the faults. A hot key's owner may still be a slow machine.
