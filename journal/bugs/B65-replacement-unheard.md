# B65: running workers did not hear of a replaced memory node

**Found by** the simulator (seed 65800236), and then a test on real processes.

**How it showed.** With two keepers down, the third was replaced, and `repair` stalled.

**Cause.** Workers follow only the keepers. The two came back without the news, and `repair` spread the directory only as it began.

**Fix.** A change needs a quorum, and a worker that hears fewer than two keepers reads another member's directory too. `repair` spreads the directory every 2 s. A worker also closes its link for notices
to a disk that has been replaced.

**Cost.** While two keepers are down, each worker reads one more directory twice a second.

**Test.** `a_replacement_that_too_few_can_record_changes_nothing` in the pool's tests.
