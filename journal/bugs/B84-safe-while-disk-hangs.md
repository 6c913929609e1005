Status: open for want of a test that must pass. It no longer shows, in 3 runs (`d247c4c`, `fc0a153`, `23d75a3`): `status` says that it is not safe, as since the fix of B58.

# B84: status says ok and safe while a memory node's disk hangs

- **Found by** filling and hanging the disks of real memory nodes, on 0.3.0. The cause is from reading the code.
- **Showed as** ok, safe, and three nodes "up", 10 s after `fsfreeze` of one. With another then stopped, 200 of 200 writes and 0 to 97 of 200 reads were not served in 6 s.
  3 of 3, and the control passed. Service returns with the stopped node.
- **Cause.** The survey (`tenure/src/survey/mod.rs`) only reads, and the node still answers reads. A fix for B58 that only tests reach misses this.
- **Suggested fix.** Probe each node with a mutation and a time limit, as `pool/src/health.rs` does.
- **Test.** `tests/known-bugs/run BINARY B84` (`safe_while_disk_hangs`).
