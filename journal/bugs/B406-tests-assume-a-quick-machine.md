# B406: tests that assumed a quick machine

- **Found by** a run of CI at a load of 60 to 90 on 32 cores, of which the host withheld up to a third.
- **The audit's reading back** had one reader and a minute. It had 2,145 answers, none slower than 0.26 s, and called the 63 groups that it had not yet asked for unreadable. Eight readers now share that minute.
- **`an_heir_does_not_wait_to_write_a_large_batch_again_over_narrow_links`** set itself up with a write whose bytes take 2.8 s, of the 3 s that a request may wait. That write may now get `UNKNOWN`, and must be seen to have landed. The limit on the takeover is the same.
- **One failure was the product's:** B437.
- **Five more are unchanged.** Two bound a wait, and three met a closed connection. Stopping a node for a second closes its connections in the same way, since it has been replaced. That this was their cause is not proved.
  They are `databases_and_functions_go_from_valkey_through_a_cluster_to_another_valkey`, `pipelined_scripts_whose_first_steps_are_long_do_not_share_a_turn`, and three in `serving::overload`.
- **`replies_for_a_frozen_node_do_not_hold_up_the_owners_clients`** failed in a later run. With four copies on one or two cores, 5 of 48 got `MOVED`, as the planner may move keys off a slow node, and 8 lost their connection. After `MOVED` it now sets up anew, three times at most.
