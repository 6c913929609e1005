Status: open for want of a test that must pass. It no longer shows, in 2 runs (`fc0a153`, `23d75a3`): the node is drained in 2 s. On `d247c4c` the repair still failed after 31 s.

# B88: repair --lost stalls on a node that only the tool can reach

- **Found by** following the operator's guide on 0.3.0.
- **Showed as** a `repair --lost N` that stalled, once, when N ran at an address that the pool's directory did not have.
- **Cause.** Not traced. The tool reaches N through its own `--pool`, so it seems to take N to be in service and drain it, while no compute node can reach it.
- **Suggested fix.** Fail at once, and name `move-memory`.
- **Test.** `tests/known-bugs/run BINARY B88` (`lost_node_at_new_address`).
