# B81: an heir that had to write a large batch again timed out, try after try

- **Found by** reading the rules of takeover against their code, and then killing nodes on 0.3.0.
- **Showed as** a partition that was still unserved after 45 s and after 30 s (2 runs of 2), in a nearly empty pool at `--bandwidth 40Mbit`. Its owner and one of its memory nodes
  were killed just after an `MSET` of 16 MB. Once the memory node was back it took over 30 s, and 14 s. `status` said "32 of 32 partitions served", and degraded.
  The same kills 1.5 s later cost nothing (2 of 2). At 100 Mbit it did not show, in one run.
- **Cause.** In `partition/src/authority/recovery.rs` (`finish`), a fixed 3 s (`PATIENCE`) covers the append of `again`. The next try starts from nothing.
- **Fix.** That of [B35](B35-takeover-needs-space.md): a large batch that cannot be appended again within a second is kept in place, and counted as having one copy.
- **Test.** `audit::slow_takeovers::an_heir_does_not_wait_to_write_a_large_batch_again_over_narrow_links`. On 0.3.0 it had not ended after a minute.

## The heir also reread seats in a tight loop

In one run `INFO` showed 15,000 to 30,000 round trips a second, about 5 MB/s. While a partition changed hands, each reading of its seats was forgotten at once, and
called for the next. That was mended with [B53](B53-storm-of-seat-reads.md). It was not the cause: a build without the loop still showed the bug.
