# B13: a short outage put both copies in one zone, unreported

- **Found by** stopping one of six nodes in three zones for 4 s under overwrites, and then a whole zone.
- **Showed as** up to 707 of 40,000 keys lost with that zone, after `repair` had said that everything had two copies.
- **Cause.** Zones only broke ties among the members that were left, and a member dropped out whenever it had no free segment at that instant. Nothing counted the result.
- **Fix.** One function decides which pairs may take new writes. A pair on one host never may, in a pool that spans hosts. A pair in one named zone may only if no other zone is in service,
  or writes have waited 0.7 s with cleaning freeing nothing. A log leaves a pair that stops being allowed. Owners count what shares a host or zone, `status` shows it, and `repair` moves it.
  See [the decision](../hosts-and-zones.md).
- **Costs.** Writes stop while only one host is up, and a pool holds no more than its hosts but the largest. With two zones, the hung disk of a zone's only node holds up writes for a second.
- **Elsewhere.** The same choice is made for pages, survivors, the reserve, the seats' first two and the balance of free space. A node that merely lagged lost its place to one in its partner's zone too.
- **Tests.** In `cli::copies`: `an_outage_under_overwrites_puts_no_two_copies_in_one_zone`, `no_write_is_acknowledged_while_only_one_host_is_up`,
  and `copies_share_a_zone_while_no_other_is_in_service_and_repair_separates_them`.
