Status: open for want of a test that must pass. It no longer shows, in 2 runs (`fc0a153`, `23d75a3`): the repair ends in 9 s. It still showed on `d247c4c`, before changes of members were rewritten.

# B83: repair --lost of a node whose disk hangs does not end

- **Found by** filling and hanging the disks of real memory nodes, on 0.3.0. The cause is from reading the code.
- **Showed as** "is being drained", and then nothing for 50 s, not even "nothing has changed for 30s", in an idle pool of four. Keys were still served. 2 of 2 with `fsfreeze`, and once
  with stalled calls; with the node killed it passed. If there had been writes since the freeze, it exited 0 in 1 s and did nothing (2 of 2), as in B64.
- **Cause.** The node counts as in service, so it is drained. `partition/src/copies/repair.rs` awaits `spread_directory` before its stall timer starts, and that one's CAS on the node has no
  time limit (`pool/src/departure.rs`).
- **Suggested fix.** Limit each copy of the directory, and treat a node that cannot sync as out of service. Killing the node at this point may lead to B4, which was not run.
- **Test.** `tests/known-bugs/run BINARY B83` (`lost_with_hung_disk`).
