# B26 (K4): SCAN and FLUSHALL missed keys after a join, a pause or a change of planner

- **Found by** running redis-py with its defaults as a sweeper through a join. The pause and the planner were known from the design.
- **Showed as** 2,009 of 3,000 keys in every sweep, and a `flushall` that returned true and left 991.
- **Cause.** A joiner got a share after 30 s, or at once under a new planner, on the guess that every client knew it by then. Shares also lapsed after 30 s.
- **Fix.** Joins and moves no longer change who lists: see [the decision](../scanning-each-node.md#shares-were-wrong-and-one-lister-replaced-them). In a split, a node that
  reaches neither the keepers nor the lister's seats lists everything, and so fails on the keys that it cannot reach.
- **Tests.** `serving::scanning`: `a_client_may_pause_and_keep_its_map_for_long_after_a_join` and `a_map_from_before_a_join_leads_to_every_key_under_a_new_planner`,
  which fail on 0.3.0; and `planner::seniority`. `a_cursor_from_other_shares_is_refused` went with the shares, for `a_cursor_is_good_on_any_node_and_a_foreign_one_is_refused`.
- **A wrong guess** was that a connection's age bounds its map's. redis-py connects to a node only when it first needs it.
