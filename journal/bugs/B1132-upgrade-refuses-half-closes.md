# B1132: beside 0.5.0, one client's scans get every half-closed write refused

- **Status.** Open until the upgrade has ended, and in the manual's list. No answer is wrong.
- **Found by** outside testing of [the new rule](../giving-up-by-order.md).
- **Shows as** `TRYAGAIN` for 40 of 40 half-closed `SET`s, while another client repeats `KEYS` through an old gateway, or at old nodes.
- **Cause.** An old front's scan cannot be told from its flush, and an old owner takes every scan for one. So the order is unknown, and refusing is the only safe answer.
