# B114: of two nodes, an unreachable one kept its keys for over 4 s, or took the other's

- **Status.** Fixed.
- **Found by** more seeds of the simulator's `unreachable` recipe. At `35b3e5e`, 4 of 290 failed.
- **Showed as** a verdict 4.1 s after the fault (seed 65). In seed 192 the good node was deposed, and every key waited for as long as the cut lasted.
- **Causes.** Two.
  1. "It has requests" was read from the store's count, which includes the deletes of expired keys. So a node with keys that expire seemed to have clients.
  2. Witnesses check at different moments. The cut node could miss the other while that one's last success, up to 2.1 s old, still stood. That looked like a node which dials out and takes no connections.
- **Fix.** A report says whether clients have reached the node, counted at its connections, for 0.75 s. A verdict that rests on the accused having reached its witness waits one more period.
  [Witnesses check four times a second](../reachability.md#four-checks-a-second), so that the recipe passes with a silent node in clients' lists.
- **Cost.** Twelve connections a second to and from each node, where there were three. One byte in a report. Older reports read as having no clients.
- **Tests.** `of_two_that_are_cut_the_first_to_notice_does_not_depose_the_other`, the test of [B120](B120-cut-in-a-fleet-of-two.md), whose cut node has expiring keys, and the recipe.
