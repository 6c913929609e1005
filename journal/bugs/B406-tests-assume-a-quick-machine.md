# B406: tests that assumed a quick machine

- **Found by** a run of CI at a load of 60 to 90 on 32 cores, of which the host withheld up to a third.
- **The audit's reading back** had one reader and a minute. It had 2,145 answers, none slower than 0.26 s, and called the 63 groups that it had not yet asked for unreadable. Eight readers now share that minute.
- **`an_heir_does_not_wait_to_write_a_large_batch_again_over_narrow_links`** set itself up with a write whose bytes take 2.8 s, of the 3 s that a request may wait. That write may now get `UNKNOWN`, and must be seen to have landed. The limit on the takeover is the same.
- **One failure was the product's:** B437.
- **Five more are unchanged.** Two bound a wait, and three met a closed connection. Stopping a node for a second closes its connections in the same way, since it has been replaced. That this was their cause is not proved.
  They are `databases_and_functions_go_from_valkey_through_a_cluster_to_another_valkey`, `pipelined_scripts_whose_first_steps_are_long_do_not_share_a_turn`, and three in `serving::overload`.
- **`replies_for_a_frozen_node_do_not_hold_up_the_owners_clients`** failed in a later run. With four copies on one or two cores, 5 of 48 got `MOVED`, as the planner may move keys off a slow node, and 8 lost their connection. After `MOVED` it now sets up anew, three times at most.

## On one core, beside two spinning processes

A fleet now prints the ends of its logs when a test fails.

| Test | Failed | Cause | Change |
|---|---|---|---|
| `a_node_that_nobody_replaced_finds_a_hang_up…` | 1 of 15 | Probably the product's: the search led to [B470](B470-busy-woken-node-misses-a-hang-up.md). | None to the test. |
| `pipelined_scripts_whose_first_steps…` | 2 of 3 | It took the time in which the node had no core for part of a turn. | It leaves that time out, by the kernel's count. Then 0 of 4 failed. |
| `replies_for_a_frozen_node…`, `flight::two_nodes…`, `random_large_requests…` | 1, 1 and 3 of 3 | The logs show starved nodes being replaced, which closes their connections. | **Open.** These tests need a core for each node within 150 ms. |
| `a_flood_of_uncached_reads…` | 0 of 3 | It would ask again after `TRYAGAIN`, on a connection that is then closed. | It connects anew. |
| `endless_pipelines…`, `small_writes_pass…`, `a_write_that_queues…` | 0 of 3 each | Unknown. | **Open.** |
| `databases_and_functions_go…` | 0 of 10 | Unknown. | **Open.** |

`replies_for_a_frozen_node…` also sets its key through the any-key port now, where no `MOVED` can come. `repair_waits_for_a_partition_that_is_slow_to_read` was not tried.
The failures in `init` are [B471](B471-fleet-gives-init-too-little-time.md).
