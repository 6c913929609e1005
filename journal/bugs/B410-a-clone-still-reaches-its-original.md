# B410: a declared clone that shares a memory node can still harm its original

**Found by** running [B209](B209-a-copy-ruins-its-original.md)'s case again, on an overloaded machine.

**How it showed.** In one run of five the original gave one wrong answer, and one key was wrong or unreadable after the remedy. Before [B437](B437-served-after-a-fork-was-found.md)'s fix, one run of four called four partitions damaged.

**Cause.** Not traced. The damage was a run's first record that neither copy had, so a worker must have read one pool's root beside the other's disks. The clone tells the shared node of its moves one entry at a time, which is where to look first.

**State.** Open. `tests/known-bugs/run BINARY B410` has the steps, and needs luck.
