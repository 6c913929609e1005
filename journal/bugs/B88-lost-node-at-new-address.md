Status: open

# B88: repair --lost stalls on a node that only the tool can reach

- **Found by** following the operator's guide on 0.3.0.
- **Showed as** a `repair --lost N` that stalled, once, when N ran at an address that the pool's directory did not have.
- **Cause.** Not traced. The tool reaches N through its own `--pool`, so it seems to take N to be in service and drain it, while no compute node can reach it.
- **Suggested fix.** Fail at once, and name `move-memory`.
- **Test.** `tests/known-bugs/run BINARY B88` (`lost_node_at_new_address`).
