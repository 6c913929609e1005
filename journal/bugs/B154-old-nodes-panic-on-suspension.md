# B154: compute nodes of 0.3.0 panic on a suspended seat

- **Status.** Closed by [format 4](../levels.md): the two releases cannot use the same memory node. Its script is gone, and `cli/lifts.rs` guards that. It was open at `0afdc07`. It came with [B70](B70-restart-while-one-is-down.md)'s fix. `35b3e5e` does not show it.
- **Found by** stopping a memory node in a fleet of two releases, on real processes.
- **Shows as** every old compute node exiting with `index out of bounds` at `root.rs:100`, when it inherits a partition from a new one while a memory node is down. So does going back to 0.3.0 during such an outage.
- **Promise.** Releases that cannot work together refuse each other. The changelog says to stop old nodes first, but gives forwarding as the reason, and nothing enforces it. The manual says to restart them in turn.
- **Cause.** A suspension is stored in the high bits of the word that says where copies are missing, under the same seat version. 0.3.0 reads them as a member's number. It would not honour the suspension either.
- **Suggested fix.** Suspend nothing while the board lists a worker of 0.3.0. At least say in the changelog that old nodes crash, and that going back needs `safe_to_stop_a_memory_node`.
- **Script.** `loads/old_nodes_meet_suspension.py BINARY OLD_BINARY`. Its control, with no memory node stopped, passes.
