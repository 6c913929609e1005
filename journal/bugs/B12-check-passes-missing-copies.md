# B12: `check` exited 0 with copies missing

- **Found by** bringing a memory node back on an old disk, and destroying another once `check` had passed.
- **Showed as** "The pool is sound", and then a third of the keys stopping. It also passed with a node empty, refused or down.
- **Cause.** It failed only for what had no good copy at all.
- **Fix.** It exits 0 only if it has read every copy that the pool should have, and each was sound. It names the nodes with bad copies, and says whether every key can still be read.
- **Costs.** It now fails while a node is down, and between `migrate` and `repair`. A script that asks only whether keys can be read should test `problems` in `--json`.
- **Tests.** `cli::copies::check_fails_while_a_memory_node_is_away_or_empty`, which fails on 0.3.0. Two older tests expected a migrated pool to pass before its repair:
  one now repairs first, and the other expects the new message.
