Status: open. It showed in 2 runs of 2 on `ffdd02a`, and once on a pool that 0.3.0 had made. On `229d74a` the script here showed it in its one run, and so did `--zones`.

# B89: a pool that grew from one host still depends on that host

- **Found by** testing the fixes for hosts and zones, on real processes.
- **Steps.** Make a pool of three memory nodes on 127.0.0.1, and store 3,000 keys. Run `add-memory` for three more, on 127.0.0.2, .3 and .4. Restart the compute nodes with all six addresses.
  Run `repair`, which exits 0, and wait until `status` is ok and safe. Kill the first three nodes, and read the keys.
- **Showed as** every key stopping until `accept-loss`, though `status` had given no `host_warning`. Losing 127.0.0.4 instead did no harm, nor did it show in a pool that began with two nodes on one host and one on another (1 run each).
- **Zones do the same** (`--zones`; 2 of 2, with no control). Make a pool on four hosts with `--zones x,x,y,y`, add two nodes with `--zone z`, run `repair`, and kill both nodes of x. Half of the keys or more stop.
- **Cause**, by reading. Two of a partition's three seats stay on the first host, because `Domains::separate` moves only one. `host_warning` ignores seats.
- **Suggested fix.** Move seats until no host or zone has two, and let `status` warn until then.
- **Test.** `tests/known-bugs/run BINARY B89` (`grown_pool_keeps_seats_on_one_host`).
