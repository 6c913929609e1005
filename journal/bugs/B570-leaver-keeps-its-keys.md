# B570: a leaver keeps its keys while another node reaches only one memory node

- **Found by** the simulator, when new drills changed which recipe each seed of the quick set gets.
- **Shown** at 32b63576 by `tenure-sim replay 302 --recipe stuck-planner --copies 1`, and by seed 277. A build of 884edf8d failed none of 693 seeds. Later commits draw other timings, so those two seeds pass there. That is no fix.
- **What happens.** The pool has one copy. The planner's node reaches only one memory node, and resigns. Another node then leaves, and still has a partition after 10 s. No answer is wrong.
- **Cause, from the trace alone.** That partition's handover waits in vain for an offer, and is not tried again. The node that is cut off is given other partitions of the leaver, so it is probably this one's receiver too.
