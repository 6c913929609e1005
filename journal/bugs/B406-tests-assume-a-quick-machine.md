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

## Several copies on one core

Each core also had other work, so the counts compare only roughly. CI gives a test four cores.
To tell a long turn from a starved one, `perf` sampled each worker's processor time between its calls of `epoll_pwait2`.

| Test | Failed, by copies on a core | Cause | Change |
|---|---|---|---|
| `random_large_requests…` | 1: 3 of 3. 2: 4 of 4 | The product's: [turns of 80 ms](long-reply-is-copied-in-one-turn.md). | Fixed. Its transactions that pass the limit are also undone now (B500), and it passed alone on a core with either change. |
| `replies_for_a_frozen_node…` | 1: 1 of 5. 2: 0 of 4. 5: 9 of 15 | The test's. Its second node was an heir, and took the owner's keys, by the planner's order or by a takeover. No turn took over 14 ms. | The frozen node is a gateway, and no `MOVED` is allowed. 5: 1 of 40. 7: 0 of 42. 10: 6 of 40. Where the reply was seen, it was `TRYAGAIN`, behind the readers' backlog. |
| `small_writes_pass…` | 1: 0 of 4. 3: 5 of 9 | It bounds waits by 150 ms and 2 s, beside 250 readers. No turn took over 17 ms. | None. |
| `flight::two_nodes…` | 1: 0 of 3. 2: 0 of 4 | No turn took over 18 ms, so its takeovers were of starved nodes. | None. |
| `endless_pipelines…` | 2: 0 of 4. 4: 0 of 4, and 3 of 4 were cut off at 70 s. 8: 8 of 8 | The bystander got `TRYAGAIN`, since its slot was changing owner for too long. The logs' ends show no takeover. | None. |
| `a_write_that_queues…` | 3: 0 of 6. 10: 20 of 20 | Its other clients were refused or closed, as ones that may have given up. The late write was never seen to land. | None. |
| `a_flood_of_uncached_reads…` | 8: 1 of 8 | A node was replaced during the set-up. | None. |
| `databases_and_functions_go…` | 4: 0 of 12. 6: 0 of 6 | Not reproduced. With 16, most were cut off at 150 s, and the one log that was read had takeovers. | None. |
| `repair_waits_for_a_partition…` | 4: 0 of 4 | Not reproduced. | None. |

The unchanged tests judge what a node does with its processor. The simulator charges nothing for work, so it cannot stand in for them yet.

With B113's fix taken out (`CROWDED_PATIENCE`), both the old and the new `replies_for_a_frozen_node…` passed 3 runs of 3. A caller's share (S107) may now be enough to keep the outlet open, but that was not checked.
