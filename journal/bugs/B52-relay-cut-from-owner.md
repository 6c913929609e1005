# A relay that was cut from the owner kept its clients

- **Found by** fault testing of a hot key. One relay's connections to the owner went silent, and its clients got only time-outs and `TRYAGAIN` while the cut lasted, with `status` ok.
- **Cause.** A relay had only to be active and own a partition. Nobody heard of a failed channel, and every map named the same relay.
- **Fix.** A relay dials its slots' owners as [a witness](../reachability.md) does, and the planner drops one that misses the owner. It goes on dialling until it succeeds, so it is not named again meanwhile, and `status` names the cut.
- **Options.** Reporting failed channels would cost no connections, but a silent channel fails only after 4 s.
- **Test.** `a_relay_that_is_cut_from_the_owner_is_none_until_it_reaches_it_again`, in the control plane's cluster tests.
