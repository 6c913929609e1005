# B138: a memory node that was down during `add-memory` never learns of the new member

- **Status.** Fixed. It shows on 0.3.0 too.
- **Found by** adding a node while another was down, and then giving the tools only addresses whose directories lack it.
- **Shows as** `status` saying `DEGRADED` for a well pool if `--pool` names only the node that was down, until a `repair`. If the two other founders then lose their disks, `accept-loss` fails with
  "the pool has no memory node 3", `status` omits that node, and most keys stay unserved. Three runs of three. With the new node's address in `--pool` it all ends well, but nothing says so.
- **Promise.** In `--pool`, one memory node that is up is enough. The manual's steps for a loss end in a well pool, and those for an addition do not change `TENURE_POOL`.
- **Cause.** Only `repair` spreads the directory, so a node that returns keeps its old copy. [B127](B127-moved-together-stay-strangers.md) has the same root.
- **First fix.** A worker that had seen a member fail gave it the other members' entries once it was back. If no running worker had seen that, it learnt only at the next `repair`.
- **Fix.** A worker exchanges directories with each member that it uses, once for each boot and each change (C19), whatever it saw. That is one read of the entries in use, in the background, so admission waits for nothing.
- **Test.** `a_member_that_missed_an_addition_is_told_by_a_worker`, and `a_member_that_missed_an_addition_unseen_is_told_by_the_next_worker`.
