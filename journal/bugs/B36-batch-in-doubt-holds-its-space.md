# B36: a batch in doubt waited for space that it held

**Found by** recording clients' requests, and pausing a memory node during a large write in a nearly full pool.

**How it showed.** With every node healthy again, the partition's deletes timed out until its owner was killed.

**Cause.** A batch that had been cut off was tried again without limit, and its first segments were freed only when a try succeeded.

**Fix.** An heir can find the batch only until a root that ends the run before it counts. From then on its segments are freed, and it is like any unsent
batch: it is written, or refused. It also stays a put, where it used to become entitled to the reserve. C7 and C9 say so.

**Cost.** A put that is cut off in a full pool may now get `OOM` or `TRYAGAIN`, where it took the deletes' room.

**Test.** The drill `no-room-after-a-cut`. It checks that an heir agrees with the answer.
