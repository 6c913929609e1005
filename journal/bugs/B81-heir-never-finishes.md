Status: open for want of a test that must pass. It no longer shows, in 4 runs (1 on `f6f1426`, 1 on `fc0a153`, 2 on `23d75a3`): the key is served in under 2 s. The fix of B35 does what is suggested below.

# B81: an heir that must write a large batch again times out, try after try

- **Found by** reading the rules of takeover against their code, and then killing nodes on 0.3.0.
- **Showed as** a partition that was still unserved after 45 s and after 30 s (2 runs of 2), in a nearly empty pool at `--bandwidth 40Mbit`. Its owner and one of its memory nodes
  were killed just after an `MSET` of 16 MB. Once the memory node was back it took over 30 s, and 14 s. `status` said "32 of 32 partitions served", and degraded.
  The same kills 1.5 s later cost nothing (2 of 2). At 100 Mbit it did not show, in one run.
- **Cause.** In `partition/src/authority/recovery.rs` (`finish`), a fixed 3 s (`PATIENCE`) covers the append of `again`. The next try starts from nothing.
- **Suggested fix.** Time out only for want of progress. Or end the run after the batch, and count it as having one copy.
- **Test.** `tests/known-bugs/run BINARY B81` (`heir_never_finishes`).

## The heir also rereads seats in a tight loop

In one run `INFO` showed 15,000 to 30,000 round trips a second, about 5 MB/s. In another, the first try of a takeover took 37 s. By the code, in `control/src/succession/mod.rs`
(`poll_actions`), `Local::Changing => case.forget_readings()` makes `wants_reading` true at once, and each reading notifies `news`. The memory node's pacer favours such short
transfers over the log's reads. This is not the cause of B53.

A build with `case.retry_at = now + BEAT` there (one run) logged 3 timed-out takeovers in place of 1, and recovered 7 s after the node's return. It still showed the bug.

Alone the loop broke no promise. `loads/takeover_on_narrow_links.py`, a plain kill at 100 Mbit, took 1.1 s with 1,024 partitions and 0.4 s with 128. At 40 Mbit with 2,048 it was stopped after 100 s with no result.
