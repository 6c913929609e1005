# A node that waited for a cell evicted live workers

- **Found by** fault testing with more workers than `--cells`. After the pool had stalled for 2 s, live workers lost their cells and partitions.
- **Cause.** The waiter freed each cell that had not changed in 1.5 s by its own clock, and freed it even if it had beaten since.
- **Fix.** It frees cells only if the whole board stands still, since any worker that beats can be the planner, whose job this is. Time counts only while the waiter's own writes land: it swaps a cell for itself,
  which waits for the disk as a beat does. A cell is freed by a swap against the bytes that were seen.
- **Cost.** While some worker lives, a dead one's cell is free after the planner's 3 s, and only once no seat names it. It was 1.5 s.
- **Test.** The simulator's `full-board`.
