# B10: damage on one node survived `check` and `repair`, and the next loss took data

- **Found by** flipping bits in a stopped memory node's image, and following the guide, on real processes.
- **Showed as** `repair` saying "Everything has two copies", and 21 keys giving `is damaged` for good once a second node had lost its disk.
- **Cause.** An owner checked only the last record of each copy, which finds an old disk but not a damaged one. Clients read one copy, so nothing ever looked at the other.
- **Fix.** Each run of `repair` has every owner read both copies of every live record, page, log and header, and exits 0 only when each root says that this was done for that run.
  See [the decision](../reading-both-copies.md).
- **Costs.** Every `repair`, drains included, reads the whole pool, and so needs compute nodes even if nothing is known to be wrong. A thread with clients reads a quarter of the time.
- **Elsewhere.** A segment whose header was damaged was never freed, and `check` failed until `accept-loss`. `repair` now moves what it holds, leaves it to the sweep, and reads again.
  A segment that was bad in both copies, in different places, was put down to one node, so the other could be declared lost. `check` now also reads each seat, and each copy of the open run to its marker.
- **Left.** Nothing reads the zeros of a free segment. By the code, a flipped bit there makes one copy refuse one append, whose outcome is then unknown, and loses nothing. That was not tried.
- **Tests.** `cli::copies::check_reports_damage_in_one_copy_and_repair_replaces_it` and `repair_frees_segments_whose_headers_are_damaged`. Both fail on 0.3.0.
- **A wrong guess.** The simulator's sabotage of the check of ends went unnoticed at first, since the reading now finds the same copies. It switches both off.
