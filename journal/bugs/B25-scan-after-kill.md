# B25: just after a kill, SCAN and FLUSHALL on every node missed the dead node's keys

- **Found by** two black-box tests that scanned in a loop while nodes were killed.
- **Showed as** 492 of 600 keys and no error, for 0.1 to 1.2 s after a kill.
- **Cause.** The slot map drops a dead node as soon as heirs hold its seats. Who covered which keys came from the plan, which still gave it a share.
- **Fix.** One node lists everything. Another lists nothing only after the seats have shown it that the lister still has a slot, and otherwise lists everything too.
  Every node flushes everything. [The decision](../scanning-each-node.md#shares-were-wrong-and-one-lister-replaced-them) has the options and costs.
- **Elsewhere.** No other answer rests on the plan but `DBSIZE` of one node, which is stated to be inexact during moves.
- **Tests.** `serving::scanning`: `the_first_map_without_a_dead_node_leads_to_every_key`, `flushing_the_first_map_without_a_dead_node_leaves_nothing` and
  `a_map_from_while_a_node_was_away_leads_to_every_key_after_its_return`. All three fail on 0.3.0.
- **A wrong guess** was that the planner could appoint a successor in time. It cannot, because maps need no planner.
