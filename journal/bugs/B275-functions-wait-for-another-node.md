# B275: one node's failure delays or fails `FCALL` on every key

- **Status.** Open. The options below were worked out on paper, and none was built.
- **Found by** outside testing of messages, and an outside check of clients' records.
- **Shows as** an `FCALL` on a healthy node's key that waits for the takeover of another. With one copy, it gets `TRYAGAIN` while the catalog's memory node is down.
- **Cause.** S39: each call waits for a read of the catalog's version, which one partition holds.
- **Test.** `functions_wait_for_another_node` in `tests/known-bugs`, which is expected to fail.

| Option | Outcome |
|---|---|
| Use the front's copy when the read is slow | A front that alone is cut off from the catalog would run a function whose replacement has been answered. |
| Lease the copy | [Tried before](../waiting-and-publishing.md), and wrong when a clock stops. Every change would also wait for longer than an outage lasts. |
| Before a change is saved, write its version into every partition. A call reads only its own partition's, and needs the catalog only if its copy is older. | Sound, even if the change stops part-way. But a front of the latest release writes no such marks, so it needs a new [level](../levels.md), and a hidden record that counts leave out. A change would then need every partition, and a new front would still need the catalog once. |
