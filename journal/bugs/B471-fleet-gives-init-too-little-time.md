# B471: A local cluster failed to start if its memory nodes took over 10 s

- **Found by** running many tests at once. `tenure dev` and `tenure bench` start their clusters in the same way.
- **Showed.** `init` failed with `no answer within 2s`.
- **Cause.** A fleet took a memory node for ready once it listened, which is before it writes its files. So `init` did the waiting, for its own 10 s and not for the fleet's 60 s.
- **Fix.** The fleet gives `init` its patience.
- **Test.** `a_fleet_waits_for_a_silent_memory_node_for_longer_than_init_would`.
- **Cost.** None.
