# B1061: a node's own write could wait behind a doubted one while its partition left and came back

- **Found by** a tester's reading of the code. It was never seen.
- **Would show** as a write that was given up undoing a later one, which the other owner had run meanwhile. Both moves must fall within the 2 s that a doubted write can wait.
- **Cause.** A caller's write has a permit, which an arrival ends. A node's own has none, and was judged only as it was admitted.
- **Fix.** It is judged again when its wait ends, against its partition's latest arrival.
- **Test.** None: no scene can yet steer two moves into that wait.
