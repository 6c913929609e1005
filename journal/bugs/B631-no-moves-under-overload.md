# B631: a fleet that is overloaded and uneven is not levelled

**Open.** Found by [the run at full size](../where-the-time-goes.md#the-tail-is-a-few-nodes), before [planned heirs](../planned-heirs.md). No answer was wrong.

**How it shows.** A zone was lost at the peak. The 64 survivors then held from 69 to 694 partitions, and the fullest had a mean wait of 11 s. In 46 s, 22 partitions moved, and in the run before only one. Moves began again when the load fell.
At the quiet peak too, 98 moved in 10 s, while 14 nodes were seconds behind.

**Cause.** Not traced. The planner was alive. It logged two levellings within 3 s of the loss, and then nothing.
By M2, a receiver's room halves with each slow move, and the median node was 95% busy. So there may have been no receiver.

Planned heirs should leave the fleet more even after a loss. That has not been run at this size.
