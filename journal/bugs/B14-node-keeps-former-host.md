# B14: a moved, replaced or migrated node kept its former host's zone

- **Found by** moving or replacing a node onto another's host, or moving a one-copy pool to three hosts and migrating it, and then losing one host.
- **Showed as** 2,000 of 8,000 later keys lost, with `status` ok and safe.
- **Cause.** One number in the directory both ordered the ring, which must never change, and said where the node is.
- **Fix.** That number now only orders the ring and names a zone. A node's host is the one in its present address. If two of a partition's seats come to share a host, one moves within seconds to a host that has none.
  Copies that a move has brought together are counted, make `safe_to_stop_a_memory_node` false, and are separated by `repair`. `migrate` orders the ring by present hosts.
- **Costs.** None in a pool whose nodes have stayed where they were.
- **Elsewhere.** Drains and migrations now count a host's nodes as one when they ask whether the data fits (`a_drain_is_refused_if_the_data_would_not_fit_outside_the_largest_host`).
- **A wrong guess.** At first a seat moved unasked only while it shared a host. When the node moved away again, that seat stayed where no heir watches, and `status` was not safe until a repair. Any stray seat now moves after 2 s.
- **Left**, until [B89](B89-grown-pool-keeps-seats-on-one-host.md): only one seat of three moved.
- **Tests.** `cli::copies::copies_and_seats_that_a_move_put_on_one_host_are_counted_and_separated` and `a_migration_goes_by_the_hosts_that_nodes_have_moved_to`, which fail on 0.3.0; and those in `pool/src/domains.rs`.
