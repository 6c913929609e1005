# B286: the order waited two and a half times as long for a silent node

**Found by** outside testing of disks and repair.

**How it showed.** An order of 15 s acted after 40 to 42 s.

**Cause.** Each round counted as 1 s, but also waited for the silent node.

**Fix.** A round waits for no probe, and counts for the time that it took, up to 2 s. So a paused planner still adds little. The declaration itself waits some seconds more for a silent node.

**Tests.** The recipe `standing-order` bounds the time to a declaration.

**Cost.** None.
