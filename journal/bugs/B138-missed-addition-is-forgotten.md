# B138: a memory node that was down during `add-memory` never learns of the new member

- **Status.** Fixed. It shows on 0.3.0 too.
- **Found by** adding a node while another was down, and then giving the tools only addresses whose directories lack it.
- **Shows as** `status` saying `DEGRADED` for a well pool if `--pool` names only the node that was down, until a `repair`. If the two other founders then lose their disks, `accept-loss` fails with
  "the pool has no memory node 3", `status` omits that node, and most keys stay unserved. Three runs of three. With the new node's address in `--pool` it all ends well, but nothing says so.
- **Promise.** In `--pool`, one memory node that is up is enough. The manual's steps for a loss end in a well pool, and those for an addition do not change `TENURE_POOL`.
- **Cause.** Only `repair` spreads the directory, so a node that returns keeps its old copy. [B127](B127-moved-together-stay-strangers.md) has the same root.
- **Fix.** A worker that saw a member fail gives it the other members' entries once it is back. Its own entry is left, since that shows a disk which a move left behind (B103).
- **Not chosen.** Doing so at every admission, which would add a read for each member to each link of every joiner.
- **Left.** If no running worker saw it absent, it learns only at the next `repair`. Listing the new node in `--pool` covers that.
- **Test.** `a_member_that_missed_an_addition_is_told_by_a_worker`, seen to fail without the fix.
