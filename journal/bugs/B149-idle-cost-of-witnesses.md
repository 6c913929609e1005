# B149: with TLS, an idle node uses nearly 3% of a core

- **Status.** A cost of [moving keys within 2 s](../reachability.md#four-checks-a-second), which is kept, and stated in the manual. 0.3.0 has no witnesses, and was not measured.
- **Found by** reading [B114](B114-slow-verdict-between-two.md)'s fix, and then measuring four idle nodes of one thread each, for 5 s on a busy machine.
- **Shows as** 2.5 to 3.8% of a core for each node with TLS, where `35b3e5e` used 1.3 to 2.2%, in two runs each. Without TLS it is 1.3 to 2.0%, from 1.2 to 1.6%, in one run.
- **Promise.** An idle worker uses under 1% of a core. The figures are for the whole process, and were over that before.
- **Cause.** Probably the 24 handshakes a second that each node now takes part in, where there were six.
- **Not tried:** to check less often while no node has had clients.
- **Script.** `idle_cost_of_witnesses`, among the loads of `a1a5019`, printed the figures. It was deleted since it could not fail.
