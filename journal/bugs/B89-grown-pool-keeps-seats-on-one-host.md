# B89: a pool that grew from one host still depends on that host

- **Found by** testing the fixes for hosts and zones, on real processes.
- **Steps.** Make a pool of three memory nodes on 127.0.0.1, and store 3,000 keys. Run `add-memory` for three more, on 127.0.0.2, .3 and .4. Restart the compute nodes with all six addresses.
  Run `repair`, which exits 0, and wait until `status` is ok and safe. Kill the first three nodes, and read the keys.
- **Showed as** every key stopping until `accept-loss`, though `status` had given no `host_warning`. Losing 127.0.0.4 instead did no harm, nor did it show in a pool that began with two nodes on one host and one on another (1 run each).
- **Zones do the same** (`--zones`; 2 of 2, with no control). Make a pool on four hosts with `--zones x,x,y,y`, add two nodes with `--zone z`, run `repair`, and kill both nodes of x. Half of the keys or more stop.
- **Cause.** Only one seat of a partition ever left a crowded host, and none left a crowded zone.
- **Fix.** Every seat but the first moves while some member would share less. `status` is not safe until they have.
  With two seats on the move, an heir that lacks the first may find none where the directory wants them, so for such partitions a failed search, and `accept-loss`, look at every member.
- **Elsewhere.** The first test of the fix failed: all three keepers were on the lost host too, so no compute node could join. That held for any pool whose first three nodes share a host.
  Keepers are now the first three that are apart. A pool of one copy keeps the first three, since they hold its witnesses' notes.
- **A regression**, found by running this bug's script again. Heirs watch the seats that the directory wants. With two of those still empty, they took the partition for unowned and deposed each other for ever,
  and no owner lasted long enough to move a seat. An owner now puts its promise on every wanted seat at once, where it gives no vote. Test: `compute_nodes_leave_each_other_alone_while_two_seats_have_yet_to_move`.
- **Costs.** A pool that has grown to new hosts or zones moves seats once after the upgrade.
- **Tests**, in `cli::copies`. `a_pool_that_has_gained_a_third_zone_survives_either_of_the_first` fails without the fix, and `a_pool_that_has_grown_from_one_host_survives_that_host` without the keepers' part.
  `seats_that_no_owner_has_moved_yet_are_found_without_the_one_that_stays` guards against what the fix could have broken.
