# B64: `repair --lost` exited 0 and kept the node

**Found by** running the operator's tools on real processes.

**How it showed.** A node on an old disk stayed a member. Run again after a replacement, the command could drain that instead.

**Cause.** It took any pool that was not whole for an interrupted replacement.

**Fix.** A node in service on its first disk is drained, or the command fails. On a replacement that is still being filled it says so and goes on. On a
finished one it changes nothing, and names `--drain`.

**Cost.** A node that has once been replaced must be removed with `--drain`.

**Test.** `changes::a_node_in_service_that_is_declared_lost_leaves_although_its_disk_is_old`.
