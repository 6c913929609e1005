# B27 (K5): a woken machine served expired keys, and `PERSIST` kept one for good

- **Found by** reading the design, and then by stopping a node's clocks through a pause, as a virtual machine's are.
- **Cause.** Only a write that set a lifetime confirmed the time. Every other judgement of a deadline trusted a reading up to a second old.
- **Fix.** A job that looks at the time runs only once a memory node's clock, read after the job arrived, has confirmed it. It waits in its keys' lines, as for a load, so order holds.
  Costly jobs, listings, `TIME`, and `TIME` in scripts and transactions follow the same rule.
- **Costs.** A read of a key with a deadline shares one more read of the pool with all that are waiting, in parallel with its confirmation. An update of such a key takes one more round trip.
- **Not chosen.** Answering first and checking afterwards would have to take back reads that a later write of their connection has already followed.
- **What no reading can tell.** With two machines, a clock that stays behind after the pause is simply a wrong one, and keys expire by the earlier of the two.
- **Tests.** `audit::clocks::a_woken_machine_goes_by_no_time_from_before_its_pause`, which fails on 0.3.0, and the simulator's drill `StoppedClock`.
  `an_owner_whose_clocks_stop_gives_no_old_value` no longer excuses 7 s of error in deadlines.
