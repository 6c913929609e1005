# B253: while a node with no seats was down, the reboot of another machine stopped keys

**Found by** outside testing of disks and repair.

**How it showed.** An added node had been down for 8 s when another restarted together with the owners. 50 of 400 keys waited until the first returned.

**Cause.** An idle run was left only when a copy had restarted, or a seat was suspended. The heir found an open run with one untrusted copy, and had to wait (C8).

**Fix.** An owner ends any run that has a copy out of service (C27). It does not wait until the node counts as stopped, which takes 30 s for a silent one: the next write would have cut the run anyway.

**Test.** The drill `restart-beside-the-absent`, which fails with `C27` broken.

**Cost.** After a cut link or a long pause of a memory node, each idle partition there takes a new segment for its next write, as it did after a restart.
