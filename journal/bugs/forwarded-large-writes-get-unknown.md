# Large forwarded writes got `UNKNOWN` with no fault

- **Found by** one failure of `two_nodes_that_forward_large_writes_to_each_other_stop_reading_and_go_on`, on a machine that ran other tests too. Its logs were not kept, so the cause is inferred.
- **Wrong guess.** The test freezes the pool for 1 s, so we suspected an append that outlasted its patience. On 9493c1a, 16 floods of 300 writes gave no `UNKNOWN`: on two cores, on one with three busy loops, and with a freeze of 2.1 s.
- **What does show it.** Stopping one of the two nodes for 0.3 s, as a want of CPU can. It is replaced, and the writes on the channel to it are left without answers: 6, 0, 5 and 6 `UNKNOWN`s in four floods.
- **Fix.** Those writes are [sent again](../repeating-forwarded-writes.md), to the heir. Six such floods gave no `UNKNOWN`. Five of them gave 3 to 7 `TRYAGAIN`s, 0.5 s after the node had woken and found its partitions lost.
- **Test.** `given_up::repeats`, and `a_write_forwarded_to_a_node_that_goes_silent_is_applied_once_by_its_heir`. The flaky test is unchanged.
