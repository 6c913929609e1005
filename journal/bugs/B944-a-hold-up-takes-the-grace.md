# B944: a hold-up of 200 ms takes away the grace that was earned

**Partly fixed.** Found by outside testing at the limits, as a cause of [B675](B675-live-nodes-are-taken-over.md). No answer was wrong.

**How it showed.** With hold-ups of up to 250 ms about once a second, 158 to 296 partitions were taken from three live nodes in 20 s.

**Cause.** Any read of 200 ms passed for a lost packet, and that member then earned no grace for 1.5 s. A hold-up strikes all members at once.

**The fix (M54).** Such a read is a hold-up if no member answered for three quarters of it, and its own member has not been late alone for 10 s.

| Form | Seeds of `lossy`, with two copies, that missed the 5 s |
|---|---|
| 0.5.0 | 1 of 124 |
| Any 100 ms in which no member answered makes a hold-up | **8 of about 62.** Heavy loss often strikes all links at once |
| No M54, with a draft of M51 | 3 of 124 |
| M54, with that draft | 3 of 124 |
| **M54, with M51 as it is** | 0 of 124 |

**What is left.** Of three runs of the script, on shared cores, one lost no partition, and the others 75 and 86. That was not traced. A starved relay may make a member seem late alone.
A machine's first hold-up still gets no grace. Nor do those of a worker whose members mostly stall by themselves too. It has not run on rented machines.

**Tests.** `reads_that_are_all_late_together_earn_grace_at_once`, and the script `held_up_node_loses_its_grace`.
